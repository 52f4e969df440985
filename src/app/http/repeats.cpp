#include "app/http/repeats.h"

#include "search/records/layout.h"

namespace mosaic::app {

namespace {

// Enough for a dead first holder to be passed over.
constexpr Duration kTimeLimit = 6s;

dht::Batch question(std::string_view id, std::string_view number = "") {
  dht::Batch batch;
  batch.add({dht::Key{hash64(id)}, {&search::layout::kTryKind, 1}, {}, number});
  return batch;
}

}  // namespace

Repeats::Repeats(Runtime& runtime, dht::Dht& dht) : runtime_(runtime), dht_(dht) {
  dht.add_foreground_write_guard([this](const dht::Entry& entry) -> std::optional<std::string> {
    if (!entry.name.starts_with(search::layout::kTryKind)) {
      return std::nullopt;
    }
    dht::Batch any_copy;
    any_copy.add({.key = entry.key, .name = entry.name});
    const dht::Receipts own{{entry.key, std::string(entry.value)}};
    arrived_anywhere_.add(any_copy, own, runtime_.clock.now());
    return *arrived_anywhere_.find(any_copy) == own ? std::nullopt : std::optional<std::string>("repeated");
  });
}

Task<std::optional<bool>> Repeats::is_first(std::string id, bool at_any_peer) {
  const Time now = runtime_.clock.now();
  if (arrived_here_.find(question(id)) != nullptr) {
    co_return false;
  }
  arrived_here_.add(question(id), {}, now);
  if (!at_any_peer) {
    co_return true;
  }
  const uint64_t number = runtime_.random();
  const dht::WriteResult result =
      co_await dht_.take_version_unless_refused(question(id, bytes_of(number)), now + kTimeLimit);
  if (result.version == dht::Version::none && result.refusals.empty()) {
    co_return std::nullopt;
  }
  co_return result.refusals.empty();
}

}  // namespace mosaic::app
