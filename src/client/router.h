#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/allowance.h"
#include "client/submitter.h"
#include "client/writes/patient_parties.h"
#include "common/io/loop/loop.h"
#include "protocol/lease/lease_periods.h"

namespace weir::client {

class Locator;

// A Store on a loop: what weir::Client, the Redis front end and the simulator all use. Destroying
// it drops the callbacks that have not run, and must not be done from one of them.
//
// It checks each operation, and takes a share of its Allowance. Writes then numbers a write, and
// Reads runs the rest, such as a Scan or a MultiGet over a Snapshot. Each call that they make is a
// PendingCall, which the Dispatcher sends, and sends again, on the Link that the Locator finds.
// The writes of one turn to one lane travel as one Frame, and so do the lookups.
class Router : public Submitter {
 public:
  // Whether every callback has run.
  virtual bool idle() const = 0;
  virtual Locator& locator() = 0;
  virtual PatientParties& patient_parties() = 0;
  // Inside the callback of a Get() that succeeded: where in its range's log the key was read.
  virtual const wire::Stamp& read_at() const = 0;
};

// Whether the router judges which calls a node that lacks CPU may refuse. If not, its caller does:
// see Submitter::AllowShedding().
enum class Shedding : bool { kOff, kOn };

// `addresses` are compute nodes to ask when no owner is known or the known one does not answer.
//
// A process that writes for others passes an `origin`, which says when each write was born.
// Routers on one loop may share an `allowance`.
std::unique_ptr<Router> MakeRouter(
    io::Loop& loop, const std::vector<std::string>& addresses, Shedding shedding = Shedding::kOn,
    lease::Origin* origin = nullptr,
    std::shared_ptr<Allowance> allowance = std::make_shared<Allowance>());

}  // namespace weir::client
