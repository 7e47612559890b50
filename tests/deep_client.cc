// deep_client PREFIX ID ADDRESS...: keeps thousands of calls in flight on keys of its own, and
// checks each answer, until its input ends.
//
// A write appends a token that is never sent again, so a key's value is the list of the writes that
// have landed. Each append reports the value before it. Some keys have a twin in another range,
// which the same transactions write. So the two must behave as one key.

#include <poll.h>
#include <weir/client.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace {

using Code = weir::Status::Code;

constexpr size_t kOpenKeyCount = 600;
constexpr size_t kWritesPerKey = 24;
constexpr size_t kFlightMax = 2000;

struct Key {
  std::string name;
  std::string twin;  // Empty if it has none.
  std::vector<Code> ends = std::vector<Code>(kWritesPerKey, Code::kUnknown);
  size_t write_count = 0;
  std::string longest;  // Of the values that were seen.
  size_t size_min = 0;  // A read that begins now must show this much.
};

[[noreturn]] void Fail(const Key& key, std::string_view what, std::string_view value) {
  std::cout << "WRONG " << key.name << ": " << what << ": " << value << " beside " << key.longest
            << std::endl;
  std::exit(1);
}

std::string TokenOf(const Key& key, size_t write) {
  return "<" + key.name + "#" + std::to_string(write) + ">";
}

// So the release before refuses a transaction across groups, and so does an unfinished upgrade.
bool IsTooEarly(weir::Status status) {
  return status.message.starts_with("the keys must be equal") ||
         status.message.find("weir upgrade finish") != std::string_view::npos;
}

// Every value of a key is the start of its last one: its tokens in order, and none that was
// refused.
void Observe(Key& key, std::string_view value, size_t size_min) {
  if (value.size() < size_min) Fail(key, "a stale value", value);
  if (!value.starts_with(key.longest) && !key.longest.starts_with(value))
    Fail(key, "a value of another history", value);
  if (value.size() > key.longest.size()) key.longest = value;
  key.size_min = std::max(key.size_min, value.size());
  std::string_view rest = key.longest;
  for (size_t write = 0; write < key.write_count && !rest.empty(); ++write) {
    const std::string token = TokenOf(key, write);
    const bool has_landed = rest.starts_with(token);
    if (key.ends[write] == (has_landed ? Code::kBusy : Code::kOk))
      Fail(key, has_landed ? "a refused write has landed" : "a write is lost or late", token);
    if (has_landed) rest.remove_prefix(token.size());
  }
  if (!rest.empty()) Fail(key, "a write landed twice, late or at another key", rest);
}

class Run {
 public:
  Run(weir::Client& client, std::string prefix) : client_(client), prefix_(std::move(prefix)) {
    for (size_t place = 0; place < kOpenKeyCount; ++place) open_.push_back(&AddKey());
  }

  void Step() {
    for (size_t left = chance_() % 400; left > 0 && flight_ < kFlightMax; --left) {
      Key*& key = open_[chance_() % (chance_() % 4 == 0 ? 8 : kOpenKeyCount)];
      if (key->write_count == kWritesPerKey) key = &AddKey();
      chance_() % 2 == 0 ? Write(*key) : Read(*key);
    }
    client_.Poll(std::chrono::milliseconds(5));
  }

  void ReadBack() {
    client_.Drain();
    for (auto& [number, key] : keys_) {
      Read(key, /*insists=*/true);
      while (flight_ >= 200) client_.Poll(std::chrono::milliseconds(5));
    }
    client_.Drain();
    std::cout << "KEPT " << counts_[Code::kOk] << " ok, " << counts_[Code::kBusy] << " busy, "
              << counts_[Code::kUnknown] << " unknown, " << across_count_ << " across groups"
              << std::endl;
  }

 private:
  // Three keys share a group, and so a chain of writes.
  Key& AddKey() {
    const size_t number = keys_.size();
    Key& key = keys_[number];
    const auto name_in = [&](size_t area) {
      return prefix_ + static_cast<char>('a' + area % 8) + "{" + std::to_string(id_) + "." +
             std::to_string(number / 3) + "}" + std::to_string(number % 3);
    };
    key.name = name_in(number / 3);
    if (number % 5 == 0) key.twin = name_in(number / 3 + 1 + number % 7);
    return key;
  }

  std::string_view EitherName(const Key& key) {
    return !key.twin.empty() && chance_() % 2 == 0 ? key.twin : key.name;
  }

  void Count(const Key& key, weir::Status status) {
    --flight_;
    ++counts_[status.code];
    if (status.code > Code::kUnknown) Fail(key, "an error that no fault excuses", status.message);
  }

  void Write(Key& key) {
    const size_t write = key.write_count++;
    const std::string token = TokenOf(key, write);
    std::vector<weir::Operation> steps(key.twin.empty() ? 1 : 2,
                                       {.kind = weir::Operation::Kind::kAppend,
                                        .key = key.name,
                                        .value = token,
                                        .report = weir::Operation::Report::kValue});
    if (!key.twin.empty()) steps[chance_() % 2].key = key.twin;
    ++flight_;
    client_.Transact(steps, [this, &key, write, token, size_min = key.size_min](weir::Status status,
                                                                                auto outcomes) {
      if (!key.twin.empty() && IsTooEarly(status)) status.code = Code::kBusy;
      Count(key, status);
      key.ends[write] = status.code;
      across_count_ += outcomes.size() / 2;
      if (status.ok() && outcomes.back().old_value != outcomes[0].old_value)
        Fail(key, "its twin differs", outcomes.back().old_value);
      status.ok() ? Observe(key, std::string(outcomes[0].old_value) + token, size_min + 1)
                  : Observe(key, key.longest, 0);
    });
  }

  void Read(Key& key, bool insists = false) {
    ++flight_;
    client_.Get(EitherName(key), [this, &key, insists, size_min = key.size_min](weir::Status status,
                                                                                weir::Value value) {
      Count(key, status);
      if (status.ok()) return Observe(key, value.value_or(""), size_min);
      if (insists) Read(key, insists);
    });
  }

  weir::Client& client_;
  const std::string prefix_;
  std::mt19937 chance_{std::random_device()()};
  const uint32_t id_ = chance_();
  std::map<size_t, Key> keys_;
  std::vector<Key*> open_;
  size_t flight_ = 0;
  size_t across_count_ = 0;
  std::map<Code, size_t> counts_;
};

}  // namespace

int main(int count, char** words) {
  const auto client =
      weir::Client::Create({.addresses = {words + 3, words + count}, .cluster_id = words[2]});
  Run run(*client, words[1]);
  for (pollfd input{.fd = 0, .events = POLLIN}; poll(&input, 1, 10) == 0;) run.Step();
  run.ReadBack();
}
