#include "dht/replication/overruled_copies.h"

#include <ranges>

namespace mosaic::dht {
namespace {

constexpr size_t kPageBytes = size_t{64} * 1024;
static_assert(kPageBytes + (kMaxValueBytes * 5 / 4) < kMaxUncutBatchBytes);
constexpr Duration kPageTimeout = 10s;
constexpr Duration kRetryPause = 1s;

struct Place {
  Key key{};
  std::string name;
};

struct Page {
  Batch entries;
  std::optional<Place> next;
};

Page read_page(Store& store, const Place& from, Key last) {
  Page page;
  store.scan(from.key, from.name, last, [&](const Entry& entry) {
    if (page.entries.bytes().size() < kPageBytes) {
      page.entries.add(entry);
    } else {
      page.next = {.key = entry.key, .name = std::string(entry.name)};
    }
    return !page.next;
  });
  return page;
}

}  // namespace

void OverruledCopies::tick() {
  for (const Replica& replica : replicas_.all() | std::views::values) {
    if (replica.is_overruled() && under_way_.insert(replica.config().range).second) {
      tasks_.spawn(hand_in(replica.config().range));
    }
  }
}

Task<> OverruledCopies::hand_in(Range range) {
  std::optional<Place> from = Place{.key = range.first};
  while (true) {
    Replica& replica = *replicas_.containing(range.first);
    if (replica.config().range != range || !replica.is_overruled()) {
      break;
    }
    // A stale copy could bring back what has been deleted and forgotten.
    if (!from || replica.is_stale(context_.clock().calendar_time())) {
      replicas_.release_overruled(replica);
      break;
    }
    Page page = read_page(context_.store, *from, range.last());
    bool is_saved = page.entries.empty();
    if (!is_saved && !replicas_.lineage().is_invited()) {
      WriteOptions options{.deadline = context_.now() + kPageTimeout, .background = true, .past_guards = true};
      const WriteResult result = co_await writer_.write(std::move(page.entries), std::move(options), {});
      is_saved = result.status == WriteResult::Status::saved;
    }
    if (is_saved) {
      from = std::move(page.next);
    } else {
      co_await Sleep(context_.clock(), kRetryPause);
    }
  }
  under_way_.erase(range);
}

}  // namespace mosaic::dht
