#include "commands/bench/transfers.h"

#include <algorithm>

#include "common/base/slab.h"

namespace weir::bench {
namespace {

constexpr uint64_t kFareMax = 5000;

class TransferLoad final : public Load {
 public:
  TransferLoad(const Settings& settings, RunId run, uint32_t thread, Client& store,
               Driver::Listener& listener, Books& books)
      : kind_(settings.shape.transfers),
        thread_(thread),
        thread_count_(settings.threads),
        random_(Scramble(run.seed + thread)),
        store_(store),
        listener_(listener),
        books_(books) {}

  bool Issue(Kind kind, Instant due, bool /*surging*/) override {
    const uint32_t id = Begin({.kind = kind, .key = PickAccount(), .due = due});
    if (kind == kWrite) {
      Pay(id);
    } else if (kind == kLookup) {
      Read(id, [](uint64_t /*account*/, const Value& value) { return Books::CheckBalance(value); });
    } else {
      store_.Scan({.start = Books::kFirstKey, .end = Books::kEndKey},
                  [this, id](Status status, std::span<const Row> rows) {
                    if (status.ok()) wrong_.Note(kScan, Books::kFirstKey, books_.CheckScan(rows));
                    End(id, status);
                  });
    }
    return true;
  }

  uint64_t live_count() const override {
    return (books_.account_count() + thread_count_ - 1 - thread_) / thread_count_;
  }
  Request ForLiveKey(Kind kind, uint64_t index) override {
    return {.kind = kind, .key = thread_ + index * thread_count_};
  }
  void IssueInPass(const Request& request) override {
    const uint32_t id = Begin(request);
    const auto done = [this, id](Status status) { End(id, status); };
    if (request.kind == kWrite) {
      store_.Put(books_.Name(request.key), std::to_string(Books::OpeningBalance(request.key)),
                 done);
    } else if (request.kind == kLookup) {
      Read(id,
           [this](uint64_t account, const Value& value) { return books_.Close(account, value); });
    } else {
      store_.Erase(books_.Name(request.key), done);
    }
  }
  std::deque<Request>& undeleted() override { return undeleted_; }

  void Poll(Duration timeout) override { store_.Poll(timeout); }
  size_t backlog() const override { return backlog_; }
  std::vector<Request> Abandon() override {
    std::vector<Request> requests;
    for (uint32_t id = 0; id < flights_.end(); ++id) {
      if (!flights_.Has(id) || std::exchange(flights_[id].abandoned, true)) continue;
      books_.Doubt(flights_[id].transfer);
      requests.push_back(flights_[id].request);
    }
    backlog_ = 0;
    return requests;
  }
  const WrongAnswers& wrong() const override { return wrong_; }

 private:
  struct Flight {
    Request request;
    Transfer transfer{};  // It moves nothing, unless this is one.
    size_t size = 0;
    bool abandoned = false;
  };

  // By a power law: the busiest thousandth of the accounts get a tenth of the draws.
  uint64_t PickAccount() {
    const double draw = random_.Fraction();
    return static_cast<uint64_t>(draw * draw * draw * static_cast<double>(books_.account_count()));
  }

  Transfer PickTransfer() {
    const auto fare = static_cast<int64_t>(10 + random_.Below(kFareMax));
    Transfer transfer = {{{0, -fare}, {0, fare - fare / 5}, {0, fare / 5}}};
    auto& [payer, payee, fees] = transfer;
    while (payer.account == payee.account || payer.account == fees.account ||
           payee.account == fees.account) {
      if (kind_ != Shape::Transfers::kFromOne) payer.account = PickAccount();
      payee.account = PickAccount();
      if (kind_ != Shape::Transfers::kToOne) fees.account = PickAccount();
    }
    return transfer;
  }

  // What is in flight together is of different parties, as separate connections are.
  uint32_t Begin(const Request& request) {
    ++backlog_;
    const uint32_t id = flights_.Add(Flight{request});
    store_.ActFor(id + 1);
    return id;
  }

  void Pay(uint32_t id) {
    Flight& flight = flights_[id];
    flight.transfer = PickTransfer();
    const auto& [payer, payee, fees] = flight.transfer;
    const std::array names = {books_.Name(payer.account), books_.Name(payee.account),
                              books_.Name(fees.account)};
    flight.size = names.size() * (names.front().size() + sizeof(Leg::money));
    const std::array<Operation, 4> steps = {
        {{.kind = Operation::Kind::kAdd, .key = names[0], .amount = payer.money},
         {.kind = Operation::Kind::kCheck,
          .key = names[0],
          .condition = Operation::Condition::kAtLeast,
          .expected = "0"},
         {.kind = Operation::Kind::kAdd, .key = names[1], .amount = payee.money},
         {.kind = Operation::Kind::kAdd, .key = names[2], .amount = fees.money}}};
    store_.Transact(steps, [this, id](Status status, auto /*outcomes*/) { OnPaid(id, status); });
  }

  void OnPaid(uint32_t id, Status status) {
    const Flight& flight = flights_[id];
    if (status.code == Status::Code::kCheckFailed) {
      wrong_.Note(kWrite, books_.Name(flight.transfer.front().account),
                  Books::CheckDeclined(flight.transfer));
    }
    if (!flight.abandoned && status.ok()) books_.Enter(flight.transfer);
    if (!flight.abandoned && status.code == Status::Code::kUnknown) books_.Doubt(flight.transfer);
    End(id, status);
  }

  template <class Check>
  void Read(uint32_t id, Check check) {
    const uint64_t account = flights_[id].request.key;
    store_.Get(books_.Name(account), [=, this](Status status, Value value) {
      if (status.ok()) wrong_.Note(kLookup, books_.Name(account), check(account, value));
      End(id, status);
    });
  }

  void End(uint32_t id, const Status& status) {
    const Flight flight = flights_[id];
    flights_.Remove(id);
    if (flight.abandoned) return;
    --backlog_;
    listener_.OnAnswer(flight.request, status, flight.size, Now());
  }

  const Shape::Transfers kind_;
  const uint32_t thread_;
  const uint32_t thread_count_;
  Random random_;
  Client& store_;
  Driver::Listener& listener_;
  Books& books_;
  Slab<Flight> flights_;
  size_t backlog_ = 0;
  std::deque<Request> undeleted_;
  WrongAnswers wrong_;
};

}  // namespace

std::unique_ptr<Load> MakeTransferLoad(const Settings& settings, RunId run, uint32_t thread,
                                       Client& store, Driver::Listener& listener, Books& books) {
  return std::make_unique<TransferLoad>(settings, run, thread, store, listener, books);
}

}  // namespace weir::bench
