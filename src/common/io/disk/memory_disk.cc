#include "common/io/disk/memory_disk.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <random>
#include <utility>

#include "common/base/check.h"

namespace weir::io {
namespace {

using Sector = std::array<char, kSectorSize>;
// By index. A missing or null sector is zeros. Sectors are shared, so they are never changed.
using Sectors = absl::btree_map<uint64_t, std::shared_ptr<const Sector>>;

std::shared_ptr<const Sector> MakeSector(std::string_view bytes) {
  static constexpr Sector kZeros = {};
  if (bytes == std::string_view(kZeros.data(), kZeros.size())) return nullptr;
  auto sector = std::make_shared_for_overwrite<Sector>();
  bytes.copy(sector->data(), kSectorSize);
  return sector;
}

struct Inode {
  Sectors sectors;
  uint64_t size = 0;
  Sectors overwritten;  // The durable contents of the sectors written since the last sync.
  uint64_t durable_size = 0;

  Sector Get(uint64_t index) const {
    const auto found = sectors.find(index);
    return found != sectors.end() && found->second ? *found->second : Sector{};
  }

  void SetDurably(uint64_t index, const Sector& sector) {
    sectors[index] = std::make_shared<Sector>(sector);
    overwritten.erase(index);
  }

  void Cut(uint64_t new_size) {
    const uint64_t end = RoundUpToSector(new_size) / kSectorSize;
    sectors.erase(sectors.lower_bound(end), sectors.end());
    overwritten.erase(overwritten.lower_bound(end), overwritten.end());
    size = new_size;
    durable_size = std::min(durable_size, size);
  }

  void Sync() {
    overwritten.clear();
    durable_size = size;
  }
};

using Names = std::map<std::string, std::shared_ptr<Inode>>;

// A creation, a removal or a rename, which is atomic.
struct NameChange {
  std::string removed;
  std::string added;
  std::shared_ptr<Inode> inode;

  void ApplyTo(Names& names) const {
    names.erase(removed);
    if (inode) names[added] = inode;
  }
};

absl::Status Missing(const std::string& name) {
  return absl::NotFoundError(fmt::format("there is no file {}", name));
}

void CheckAligned(uint64_t offset, const char* address, size_t size) {
  WEIR_CHECK((offset | size) % kSectorSize == 0);
  if (size > 0) WEIR_CHECK(reinterpret_cast<uintptr_t>(address) % kSectorSize == 0);
}

}  // namespace

struct MemoryDisk::State {
  std::mutex mutex;
  Names names;
  Names durable_names;
  std::vector<NameChange> unsynced;
  bool writes_fail = false;
  bool syncs_fail = false;
  uint64_t changes_left = UINT64_MAX;
  uint64_t capacity = UINT64_MAX;
  uint64_t read_count = 0;
  uint64_t written_bytes = 0;

  absl::Status Admit(bool failing = false) {
    if (failing || changes_left == 0) return absl::InternalError("injected disk failure");
    --changes_left;
    return absl::OkStatus();
  }

  uint64_t UsedBytes() const {
    uint64_t total = 0;
    for (const auto& [name, inode] : names) total += inode->size;
    return total;
  }

  uint64_t FreeBytes() const {
    return capacity == UINT64_MAX ? capacity : capacity - std::min(capacity, UsedBytes());
  }

  absl::Status Grow(Inode& inode, uint64_t size) const {
    if (size <= inode.size) return absl::OkStatus();
    if (size - inode.size > FreeBytes()) return absl::ResourceExhaustedError("the disk is full");
    inode.size = size;
    return absl::OkStatus();
  }

  absl::Status Change(NameChange change) {
    WEIR_TRY(Admit());
    change.ApplyTo(names);
    unsynced.push_back(std::move(change));
    return absl::OkStatus();
  }

  // Becomes a durable copy of `source`, without the unsynced changes for which `lose` says so.
  template <class Lose>
  void CopyFrom(const State& source, Lose lose) {
    names = source.durable_names;
    for (const NameChange& change : source.unsynced) {
      if (!lose()) change.ApplyTo(names);
    }
    for (auto& [name, inode] : names) {
      inode = std::make_shared<Inode>(*inode);
      for (const auto& [index, durable] : inode->overwritten) {
        if (lose()) inode->sectors[index] = durable;
      }
      if (inode->size != inode->durable_size && lose()) inode->Cut(inode->durable_size);
      inode->Sync();
    }
    durable_names = names;
  }
};

class MemoryDisk::OpenFile final : public File {
 public:
  OpenFile(std::shared_ptr<State> state, const std::string& name)
      : state_(std::move(state)), inode_(state_->names.at(name)), name_(name) {}

  absl::Status Read(uint64_t offset, std::span<char> into) const override {
    CheckAligned(offset, into.data(), into.size());
    const std::lock_guard lock(state_->mutex);
    ++state_->read_count;
    if (offset > inode_->size || into.size() > inode_->size - offset) {
      return absl::DataLossError(fmt::format("{} is cut short at {}", name_, inode_->size));
    }
    for (size_t done = 0; done < into.size(); done += kSectorSize) {
      std::ranges::copy(inode_->Get((offset + done) / kSectorSize), &into[done]);
    }
    return absl::OkStatus();
  }

  absl::Status Write(uint64_t offset, std::string_view bytes) override {
    CheckAligned(offset, bytes.data(), bytes.size());
    const std::lock_guard lock(state_->mutex);
    WEIR_TRY(state_->Admit(state_->writes_fail));
    WEIR_TRY(state_->Grow(*inode_, offset + bytes.size()));
    for (size_t done = 0; done < bytes.size(); done += kSectorSize) {
      const auto sector = MakeSector(bytes.substr(done, kSectorSize));
      const uint64_t index = (offset + done) / kSectorSize;
      inode_->overwritten.try_emplace(index, std::exchange(inode_->sectors[index], sector));
    }
    state_->written_bytes += bytes.size();
    return absl::OkStatus();
  }

  absl::Status Allocate(uint64_t size) override {
    const std::lock_guard lock(state_->mutex);
    WEIR_TRY(state_->Admit(state_->writes_fail));
    return state_->Grow(*inode_, size);
  }

  absl::Status Shorten(uint64_t size) override {
    const std::lock_guard lock(state_->mutex);
    WEIR_TRY(state_->Admit(state_->writes_fail));
    if (size < inode_->size) inode_->Cut(size);
    return absl::OkStatus();
  }

  absl::Status Sync() override {
    const std::lock_guard lock(state_->mutex);
    WEIR_TRY(state_->Admit(state_->syncs_fail));
    inode_->Sync();
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> Size() const override {
    const std::lock_guard lock(state_->mutex);
    return inode_->size;
  }

  bool IsDeleted() const override {
    const std::lock_guard lock(state_->mutex);
    return std::ranges::count(state_->names, inode_, &Names::value_type::second) == 0;
  }

 private:
  const std::shared_ptr<State> state_;
  const std::shared_ptr<Inode> inode_;
  const std::string name_;
};

MemoryDisk::MemoryDisk() : state_(std::make_shared<State>()) {}

absl::StatusOr<std::unique_ptr<File>> MemoryDisk::Create(const std::string& name) {
  const std::lock_guard lock(state_->mutex);
  WEIR_TRY(state_->Change({.added = name, .inode = std::make_shared<Inode>()}));
  return std::make_unique<OpenFile>(state_, name);
}

absl::StatusOr<std::unique_ptr<File>> MemoryDisk::Open(const std::string& name) {
  const std::lock_guard lock(state_->mutex);
  if (!state_->names.contains(name)) return Missing(name);
  return std::make_unique<OpenFile>(state_, name);
}

absl::Status MemoryDisk::Rename(const std::string& from, const std::string& to) {
  const std::lock_guard lock(state_->mutex);
  if (!state_->names.contains(from)) return Missing(from);
  return state_->Change({.removed = from, .added = to, .inode = state_->names.at(from)});
}

absl::Status MemoryDisk::Remove(const std::string& name) {
  const std::lock_guard lock(state_->mutex);
  if (!state_->names.contains(name)) return Missing(name);
  return state_->Change({.removed = name});
}

absl::StatusOr<std::vector<std::string>> MemoryDisk::List() {
  const std::lock_guard lock(state_->mutex);
  std::vector<std::string> names;
  for (const auto& [name, inode] : state_->names) names.push_back(name);
  return names;
}

absl::Status MemoryDisk::Sync() {
  const std::lock_guard lock(state_->mutex);
  WEIR_TRY(state_->Admit(state_->syncs_fail));
  for (const NameChange& change : state_->unsynced) change.ApplyTo(state_->durable_names);
  state_->unsynced.clear();
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> MemoryDisk::FreeBytes() {
  const std::lock_guard lock(state_->mutex);
  return state_->FreeBytes();
}

std::unique_ptr<MemoryDisk> MemoryDisk::Clone() const {
  auto copy = std::make_unique<MemoryDisk>();
  const std::lock_guard lock(state_->mutex);
  copy->state_->CopyFrom(*state_, [] { return false; });
  return copy;
}

std::unique_ptr<MemoryDisk> MemoryDisk::AfterPowerCut(uint64_t seed) const {
  // The odds vary with the seed, or a long write would never be lost, or survive, nearly whole.
  constexpr std::array kLossPercents = {0U, 5U, 50U, 50U, 95U, 100U};
  std::mt19937_64 random(seed);
  const unsigned loss_percent = kLossPercents[random() % kLossPercents.size()];
  auto copy = std::make_unique<MemoryDisk>();
  const std::lock_guard lock(state_->mutex);
  copy->state_->CopyFrom(*state_, [&] { return random() % 100 < loss_percent; });
  return copy;
}

void MemoryDisk::FlipBit(const std::string& name, uint64_t bit) {
  const std::lock_guard lock(state_->mutex);
  Inode& inode = *state_->names.at(name);
  const uint64_t byte = bit / 8;
  WEIR_CHECK(byte < inode.size);
  Sector sector = inode.Get(byte / kSectorSize);
  sector[byte % kSectorSize] ^= 1 << (bit % 8);
  inode.SetDurably(byte / kSectorSize, sector);
}

void MemoryDisk::Truncate(const std::string& name, uint64_t size) {
  const std::lock_guard lock(state_->mutex);
  Inode& inode = *state_->names.at(name);
  if (size >= inode.size) return;
  Sector last = inode.Get(size / kSectorSize);
  std::fill(last.begin() + size % kSectorSize, last.end(), 0);
  inode.SetDurably(size / kSectorSize, last);
  inode.Cut(size);
}

void MemoryDisk::FailWrites(bool failing) {
  const std::lock_guard lock(state_->mutex);
  state_->writes_fail = failing;
}

void MemoryDisk::FailSyncs(bool failing) {
  const std::lock_guard lock(state_->mutex);
  state_->syncs_fail = failing;
}

void MemoryDisk::FailAfter(uint64_t count) {
  const std::lock_guard lock(state_->mutex);
  state_->changes_left = count;
}

void MemoryDisk::SetCapacity(uint64_t bytes) {
  const std::lock_guard lock(state_->mutex);
  state_->capacity = bytes;
}

std::map<std::string, std::string> MemoryDisk::ReadAll() {
  std::map<std::string, std::string> files;
  const std::vector<std::string> names = List().value();
  for (const std::string& name : names) {
    const std::unique_ptr<File> file = Open(name).value();
    SectorBuffer contents(file->Size().value() / kSectorSize * kSectorSize);
    if (contents.size() > 0) WEIR_CHECK(file->Read(0, contents.span()).ok());
    files[name] = contents.view();
  }
  return files;
}

bool MemoryDisk::HoldsBytes(std::string_view bytes) {
  return std::ranges::any_of(
      ReadAll(), [&](const auto& file) { return file.second.find(bytes) != std::string::npos; });
}

uint64_t MemoryDisk::read_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->read_count;
}

uint64_t MemoryDisk::written_bytes() const {
  const std::lock_guard lock(state_->mutex);
  return state_->written_bytes;
}

uint64_t MemoryDisk::used_bytes() const {
  const std::lock_guard lock(state_->mutex);
  return state_->UsedBytes();
}

}  // namespace weir::io
