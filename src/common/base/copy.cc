#include "common/base/copy.h"

namespace weir {

char* CopyInParts(std::string_view bytes, char* out) {
  for (size_t done = 0; done < bytes.size(); done += kCopiedPartSize) {
    out = CopyBytes(bytes.substr(done, kCopiedPartSize), out);
  }
  return out;
}

}  // namespace weir
