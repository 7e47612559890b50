#include "store/value_store.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/hash.h"
#include "store/file_set.h"

namespace weir::store {
namespace {

// A tree holds a shorter value itself, and takes one of just this size for an address.
constexpr size_t kAddressSize = 12;
constexpr size_t kChecksumSize = sizeof(uint32_t);
// What the journal spends on a write beside its key and value, less the checksum.
constexpr size_t kJournalHeaderSize = 24;

std::string FileName(uint32_t number) { return fmt::format("values-{}", number); }

std::string_view Verified(std::string_view bytes, size_t offset, size_t size) {
  const std::string_view value = bytes.substr(offset, size);
  WEIR_CHECK(Load<uint32_t>(value.data() + size) == static_cast<uint32_t>(Hash(value)));
  return value;
}

template <class Visit>
void ForEachRow(const Page& page, Visit visit) {
  for (Reader reader(page.rows.view()); !reader.done();) {
    std::string_view key;
    std::string_view stored;
    WEIR_CHECK(reader(key, stored));
    visit(key, stored);
  }
}

}  // namespace

void ValueStore::Write(Tree& tree, std::string_view key, std::optional<std::string_view> value,
                       Position version) {
  version_ = version;
  if (unflushed_.try_emplace(&tree).second) trees_.push_back(&tree);
  const size_t size = value ? value->size() : 0;
  const bool journalled = mode_ == Mode::kInJournal;
  if (journalled || size == kAddressSize) {
    const Address address =
        Append(first_, journalled ? kJournalHeaderSize + key.size() : 0, value.value_or(""));
    if (size >= kAddressSize) return Insert(tree, key, address);
  }
  Insert(tree, key, value);
}

void ValueStore::Retain(const Retention& retention) {
  retention_ = Intersect(retention_, retention);
  for (Tree* tree : trees_) tree->Retain(retention);
  RemoveEmptied();
}

// An address hides the value that the memtable holds, which the flush then leaves out.
void ValueStore::BeforeFlush(Tree& tree) {
  std::vector<Record> records = std::exchange(unflushed_.at(&tree), {});
  if (mode_ == Mode::kInJournal) return;
  std::ranges::stable_sort(records, {}, &Record::key);
  for (size_t i = 0; i < records.size(); ++i) {
    const auto& [key, value, version] = records[i];
    if (i + 1 < records.size() && records[i + 1].key == key) continue;
    if (value && value->size() > kAddressSize) Insert(tree, key, Append(first_, 0, *value));
  }
  unflushed_.at(&tree).clear();
  Close(first_);
}

// A pass over all keys tells exactly what is alive.
void ValueStore::Collect(uint64_t bytes) {
  const auto for_each_address = [&](Tree& tree, auto visit) {
    for (std::optional<Bounds> rest = Bounds(); rest;) {
      const Page page = tree.Scan({*rest, false, kNewest, UINT64_MAX, kMiB})->Read().value();
      ForEachRow(page, [&](std::string_view key, std::string_view stored) {
        if (stored.size() == kAddressSize) visit(key, Load<Address>(stored.data()));
      });
      rest = page.rest;
    }
    counts_.collection_read_bytes += tree.Stats().file_bytes;
  };
  std::map<uint32_t, uint64_t> live;
  for (Tree* tree : trees_) {
    for_each_address(*tree, [&](std::string_view, const Address& address) {
      live[address.file] += address.size + kChecksumSize;
    });
  }

  std::vector<std::pair<double, uint32_t>> candidates;
  for (const auto& [number, file] : files_) {
    if (!file.file || file.emptied_at) continue;
    candidates.emplace_back(static_cast<double>(live[number]) / static_cast<double>(file.size),
                            number);
  }
  std::ranges::sort(candidates);
  std::map<uint32_t, std::string> victims;
  for (const auto& [share, number] : candidates) {
    if (bytes == 0 && share > 0) break;
    ValueFile& file = files_.at(number);
    bytes -= std::min(bytes, file.size - live[number]);
    file.emptied_at = version_;
    if (share == 0) continue;
    victims[number] = Read(number, 0, file.size);
    counts_.collection_read_bytes += file.size;
  }

  for (Tree* tree : victims.empty() ? std::vector<Tree*>() : trees_) {
    for_each_address(*tree, [&](std::string_view key, const Address& address) {
      const auto victim = victims.find(address.file);
      if (victim == victims.end()) return;
      Insert(*tree, key, Append(moved_, 0, Verified(victim->second, address.offset, address.size)));
    });
    Close(moved_);
  }
  RemoveEmptied();
}

std::optional<std::string> ValueStore::Get(Tree& tree, std::string_view key, Position at) {
  Lookup lookup = tree.Get(key, at);
  if (lookup.cold) lookup.value = lookup.cold->Run().value();
  if (!lookup.value) return std::nullopt;
  std::string value(*lookup.value);
  std::string* stored = &value;
  if (value.size() == kAddressSize) Resolve({&stored, 1});
  return value;
}

ValueStore::Rows ValueStore::Scan(Tree& tree, const PageQuery& query) {
  Rows rows;
  ForEachRow(tree.Scan(query)->Read().value(), [&](std::string_view key, std::string_view stored) {
    rows.emplace_back(key, stored);
  });
  std::vector<std::string*> addresses;
  for (auto& [key, stored] : rows) {
    if (stored.size() == kAddressSize) addresses.push_back(&stored);
  }
  Resolve(addresses);
  return rows;
}

// Replaces addresses by values. Those within a sector of each other share a read.
void ValueStore::Resolve(std::span<std::string*> stored) {
  const auto address_of = [](const std::string* one) { return Load<Address>(one->data()); };
  std::ranges::sort(stored, {}, address_of);
  while (!stored.empty()) {
    const Address first = address_of(stored.front());
    uint64_t end = first.offset;
    size_t count = 0;
    for (; count < stored.size(); ++count) {
      const Address next = address_of(stored[count]);
      if (next.file != first.file || next.offset > end + io::kSectorSize) break;
      end = next.offset + next.size + kChecksumSize;
    }
    const std::string bytes = Read(first.file, first.offset, end);
    if (files_.at(first.file).file) ++counts_.read_count;
    for (std::string* one : stored.first(count)) {
      const Address address = address_of(one);
      *one = Verified(bytes, address.offset - first.offset, address.size);
    }
    stored = stored.subspan(count);
  }
}

std::string ValueStore::Read(uint32_t number, uint64_t begin, uint64_t end) {
  const ValueFile& file = files_.at(number);
  if (!file.file) return file.filling.substr(begin, end - begin);
  const uint64_t from = begin / io::kSectorSize * io::kSectorSize;
  io::SectorBuffer buffer(end - from);
  WEIR_CHECK(file.file->Read(from, buffer.span()).ok());
  return std::string(buffer.view().substr(begin - from, end - begin));
}

ValueStore::Address ValueStore::Append(Stream& stream, size_t header_size, std::string_view value) {
  if (stream.file && files_.at(*stream.file).filling.size() >= file_size_) Close(stream);
  if (!stream.file) stream.file = next_file_++;
  std::string& bytes = files_[*stream.file].filling;
  bytes.append(header_size, '\0');
  const Address address{*stream.file, static_cast<uint32_t>(bytes.size()),
                        static_cast<uint32_t>(value.size())};
  const auto checksum = static_cast<uint32_t>(Hash(value));
  bytes.append(value).append(reinterpret_cast<const char*>(&checksum), kChecksumSize);
  return address;
}

void ValueStore::Close(Stream& stream) {
  if (!stream.file) return;
  const uint32_t number = *std::exchange(stream.file, std::nullopt);
  ValueFile& file = files_.at(number);
  io::SectorBuffer buffer(file.filling.size());
  CopyBytes(std::exchange(file.filling, {}), buffer.data());
  file.file = disk_.Create(FileName(number)).value();
  WEIR_CHECK(file.file->Write(0, buffer.view()).ok() && file.file->Sync().ok());
  file.size = buffer.size();
  stream.written_bytes += file.size;
  counts_.disk_bytes += file.size;
}

void ValueStore::RemoveEmptied() {
  std::erase_if(files_, [&](const auto& entry) {
    const std::optional<Position> at = entry.second.emptied_at;
    if (!at || retention_.floor < *at || CountPinsBelow(retention_, *at) > 0) return false;
    WEIR_CHECK(disk_.Remove(FileName(entry.first)).ok());
    counts_.disk_bytes -= entry.second.size;
    return true;
  });
}

void ValueStore::Insert(Tree& tree, std::string_view key, const Address& address) {
  static_assert(sizeof address == kAddressSize);
  Insert(tree, key, std::string_view(reinterpret_cast<const char*>(&address), sizeof address));
}

void ValueStore::Insert(Tree& tree, std::string_view key, std::optional<std::string_view> stored) {
  const size_t size = key.size() + stored.value_or("").size();
  if (!block_ || block_used_ + size > block_->size()) {
    block_ = arena_.Allocate(std::max(size, 64 * kKiB), pool::Arena::Use::kLog);
    WEIR_CHECK(block_ != nullptr);
    block_used_ = 0;
  }
  key = Keep(key);
  if (stored) stored = Keep(*stored);
  tree.Insert(key, stored, version_, block_);
  if (mode_ == Mode::kAtFlush) unflushed_.at(&tree).push_back({key, stored});
}

std::string_view ValueStore::Keep(std::string_view bytes) {
  char* copy = block_->data() + std::exchange(block_used_, block_used_ + bytes.size());
  CopyBytes(bytes, copy);
  return {copy, bytes.size()};
}

}  // namespace weir::store
