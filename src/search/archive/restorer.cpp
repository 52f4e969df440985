#include "search/archive/restorer.h"

#include "search/records/write_failures.h"

namespace mosaic::search {

Task<Outcome<Absorbed>> Restorer::absorb(CopiedItem item, Time deadline) {
  if ((*item.entries.begin()).name.starts_with(layout::kNoteKind)) {
    const Outcome<size_t> taken = co_await notes_.absorb(std::move(item.entries), deadline);
    if (!taken) {
      co_return taken.failure();
    }
    co_return Absorbed{.taken = *taken};
  }
  const dht::Ticket ticket = co_await dht_.admission().admit_write(deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  co_return co_await records_.absorb(std::move(item), deadline);
}

}  // namespace mosaic::search
