#include "search/archive/restorer.h"

#include <algorithm>
#include <ranges>

#include "search/records/write_failures.h"

namespace mosaic::search {

Task<Outcome<Absorbed>> Restorer::absorb(CopiedItem item, Time deadline) {
  if ((*item.entries.begin()).name.starts_with(layout::kNoteKind)) {
    const Outcome<size_t> saved = co_await notes_.absorb(std::move(item.entries), deadline);
    if (!saved) {
      co_return saved.failure();
    }
    co_return Absorbed();
  }
  const dht::Ticket ticket = co_await dht_.admission().admit_write(deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  co_return co_await records_.absorb(std::move(item), deadline);
}

Task<Outcome<Absorbed>> Restorer::bring_back(CopiedItem item, const PublisherKey* key, RecordReader* reader,
                                             WriteLimit limit) {
  const std::optional<Offer> offer = Offer::parse(item);
  Outcome<Absorbed> total = co_await absorb(std::move(item), limit.deadline);
  if (!total || !offer || !offer->record) {
    co_return total;
  }
  for (const LooseStatement& listing : offer->statements | std::views::values) {
    if (!listing.is_listing() || listing.statement.publisher() != bytes_of(key->id())) {
      continue;
    }
    const Label label = *layout::parse_label(shown_label(listing.statement));
    const std::optional<Record> record =
        co_await reader->read(RecordQuery::of_own(offer->id, key->id(), label.name), limit.deadline);
    if (!record || !limit.is_awaited()) {
      co_return record ? abandoned() : unread();
    }
    const auto ending = std::ranges::find(record->own.ended, layout::tag_of(label.name), &OwnEnding::name);
    if (ending == record->own.ended.end() || ending->replaced) {
      continue;
    }
    // The lowest rank above what was read. So however late it arrives, it overrides no write that began later.
    const Stamp stamp = just_after(std::max(ending->rank, listing.rank()).stamp);
    const dht::Version version{2};
    CopiedItem anew;
    offer->record->add_to(anew.entries, version);
    add_listing(anew.entries, *key, *offer->record, version,
                {.label = label, .thumbnail = listing.thumbnail, .stamp = stamp, .withdrawal_stamp = stamp});
    const Outcome<Absorbed> absorbed = co_await absorb(std::move(anew), limit.deadline);
    if (!absorbed) {
      co_return absorbed;
    }
    *total += {.refused = absorbed->refused, .brought_back = absorbed->taken};
  }
  co_return total;
}

}  // namespace mosaic::search
