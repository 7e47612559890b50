#include "common/base/copy.h"

#include <gtest/gtest.h>

#include <string>

namespace weir {
namespace {

TEST(Copy, CopiesEverySizeAndNothingMore) {
  std::string source(3 * kCopiedPartSize + 2, '\0');
  for (size_t i = 0; i < source.size(); ++i) source[i] = static_cast<char>(i % 251 + 1);
  for (const auto copy : {&CopyBytes, &CopyShort}) {
    for (size_t size = 0; size <= source.size(); ++size) {
      std::string out(size + 2, '\0');
      ASSERT_EQ(copy({source.data(), size}, &out[1]), &out[1 + size]);
      ASSERT_EQ(out, '\0' + source.substr(0, size) + '\0');
    }
  }
}

}  // namespace
}  // namespace weir
