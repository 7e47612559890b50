#pragma once

#include "common/base/types.h"

namespace weir::owner {

// The time, as exactly as it is known. A key expires by the earliest, and its time to live counts
// from the latest, so doubt never shortens its life.
struct TimeSpan {
  UnixMs earliest = 0;
  UnixMs latest = 0;
  // How much of the span some clock says has yet to come. A life may get longer by this for good.
  UnixMs disputed = 0;
  // The last start of a replica's node that `earliest` has passed.
  UnixMs last_start = 0;
  // Every replica that answered has reached this, though it may lack a witness.
  UnixMs shown = 0;
};

}  // namespace weir::owner
