#include "io/read_queue.h"

#include <gmock/gmock.h>

#include "io/event_loop.h"
#include "io/memory_disk.h"
#include "io/posix_disk.h"
#include "io/temporary_folder.h"

namespace weir::io {
namespace {

constexpr size_t kSectorCount = 200;

std::unique_ptr<File> NumberedSectors(Disk& disk) {
  SectorBuffer bytes(kSectorCount * kSectorSize);
  for (size_t i = 0; i < bytes.size(); ++i) bytes.data()[i] = static_cast<char>(i / kSectorSize);
  std::unique_ptr<File> file = disk.Create("file").value();
  EXPECT_TRUE(file->Write(0, bytes.view()).ok());
  return file;
}

// Any read may be declined, as some kernels and file systems decline all.
TEST(ReadQueue, EndsEveryReadOnceAndNeverPassesOffAShortOne) {
  const TemporaryFolder folder;
  const auto disk = OpenPosixDisk(folder.path()).value();
  const auto file = NumberedSectors(*disk);
  MemoryDisk other_disk;
  const auto other = NumberedSectors(other_disk);
  const auto loop = EventLoop::Create();
  ReadQueue queue(*loop);

  std::vector<SectorBuffer> buffers(kSectorCount + 1, SectorBuffer(2 * kSectorSize));
  std::vector<int> end_counts(buffers.size());
  for (size_t i = 0; i < buffers.size(); ++i) {
    const bool in_memory = i % 90 == 0;
    const ReadRequest read{in_memory ? other.get() : file.get(), i * kSectorSize,
                           buffers[i].span()};
    queue.Add(read, [&, i, in_memory](bool filled) {
      ++end_counts[i];
      if (!filled) return;
      EXPECT_TRUE(i + 2 <= kSectorCount && !in_memory);
      EXPECT_EQ(buffers[i].view(), std::string(kSectorSize, static_cast<char>(i)) +
                                       std::string(kSectorSize, static_cast<char>(i + 1)));
    });
  }
  EXPECT_THAT(end_counts, testing::Each(0));
  while (queue.size() > 0) loop->Turn(1s);
  EXPECT_THAT(end_counts, testing::Each(1));
}

}  // namespace
}  // namespace weir::io
