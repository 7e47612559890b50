#pragma once

#include "compute/owner/load_meter.h"
#include "compute/owner/writes/writes.h"
#include "protocol/wire/secondary_calls.h"

namespace weir::owner {

// Takes one range through the phases of a secondary cluster, and logs the rows that it is sent.
// Users' writes are refused by Writes, and their reads are led by ShownPosition().
class SecondaryRange {
 public:
  SecondaryRange(Lane& lane, Replicator& log, RangeTime& time, Writes& writes, LoadMeter& load)
      : lane_(lane), log_(log), time_(time), writes_(writes), load_(load) {}

  void Serve(rpc::ReplyTo to, const wire::EnterPhase& request);
  void Serve(rpc::ReplyTo to, const wire::LoadRows& request);

 private:
  Route route() const { return {log_.range(), log_.epoch(), lane_.options.lane_id}; }
  void Enter(rpc::ReplyTo to, const wire::EnterPhase& request);
  void Pin();
  bool RefuseIfOutOfPlace(rpc::ReplyTo to, const wire::LoadRows& request);
  void Log(rpc::ReplyTo to, const wire::LoadRows& request);

  Lane& lane_;
  Replicator& log_;
  RangeTime& time_;
  Writes& writes_;
  LoadMeter& load_;
  ClearLimit clear_limit_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
