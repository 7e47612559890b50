#include "proxy/resp/commands/feed_reply.h"

namespace weir::resp {
namespace {

constexpr size_t kFieldCount = 5;
constexpr std::array<std::string_view, 4> kKindNames = {"set", "del", "delrange", "expire"};

}  // namespace

void WriteFeedPage(Writer reply, const FeedPage& page, bool with_times) {
  size_t size = page.cursor.size();
  for (const Change& change : page.changes) size += change.key.size() + change.value.size();
  reply.Reserve(3 * (page.changes.size() + 1), size);
  reply.Array(2);
  reply.Bulk(page.cursor);
  reply.Array(page.changes.size());
  for (const Change& change : page.changes) {
    reply.Array(kFieldCount + (with_times ? 1 : 0));
    reply.Bulk(kKindNames.at(static_cast<size_t>(change.kind)));
    reply.Bulk(change.key);
    if (change.kind == Change::Kind::kErase) {
      reply.Null();
    } else {
      reply.Bulk(change.kind == Change::Kind::kPut ? change.value : change.end);
    }
    change.expires_at_ms == 0 ? reply.Null() : reply.Integer(change.expires_at_ms);
    reply.Integer(change.ends_transaction ? 1 : 0);
    if (with_times) change.written_at_ms == 0 ? reply.Null() : reply.Integer(change.written_at_ms);
  }
}

}  // namespace weir::resp
