// Programs that were built against 0.1.0 run on every 0.1 library. They lay out the public structs
// and call by place in the table of virtual functions, so neither may change before 0.2.

#include <gmock/gmock.h>

#include <array>
#include <bit>

#include "weir/client.h"

namespace weir {
namespace {

// By the Itanium C++ ABI, a pointer to a virtual function begins with its offset in the table.
template <class Method>
size_t PlaceOf(Method method) {
  return std::bit_cast<std::array<uintptr_t, 2>>(method).front() / sizeof(void*);
}

TEST(Interface, StructsKeepTheirSizes) {
  EXPECT_EQ(sizeof(ClientOptions), 152);
  EXPECT_EQ(sizeof(Status), 24);
  EXPECT_EQ(sizeof(Operation), 72);
  EXPECT_EQ(sizeof(Outcome), 24);
  EXPECT_EQ(sizeof(Row), 32);
  EXPECT_EQ(sizeof(ScanQuery), 80);
  EXPECT_EQ(sizeof(SnapshotQuery), 40);
}

TEST(Interface, VirtualFunctionsKeepTheirPlaces) {
  const std::array places = {
      PlaceOf(&Client::Put),           PlaceOf(&Client::Erase),    PlaceOf(&Client::Transact),
      PlaceOf(&Client::Get),           PlaceOf(&Client::MultiGet), PlaceOf(&Client::MultiGetInto),
      PlaceOf(&Client::Exists),        PlaceOf(&Client::Scan),     PlaceOf(&Client::OpenSnapshot),
      PlaceOf(&Client::CloseSnapshot), PlaceOf(&Client::ActFor),   PlaceOf(&Client::Poll),
      PlaceOf(&Client::Drain)};
  EXPECT_THAT(places, testing::ElementsAre(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14));
}

}  // namespace
}  // namespace weir
