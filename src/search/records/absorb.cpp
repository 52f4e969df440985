#include "search/records/absorb.h"

#include "dht/directory/directory.h"
#include "dht/reads/reads.h"
#include "dht/wire_time.h"
#include "search/records/catalogue_entry.h"
#include "search/records/holder_call.h"
#include "search/records/lost_names.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

// Each holds an item, about 100 KB.
constexpr size_t kMaxServed = 256;
constexpr Duration kLongestTry = 10s;
constexpr Duration kUsualTry = 1s;

}  // namespace

Absorber::Absorber(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
                   Finisher& finisher, RepairMarks& marks)
    : runtime_(runtime), rpc_(rpc), dht_(dht), store_(store), index_(index), finisher_(finisher), marks_(marks) {
  rpc.answer<wire::AbsorbRequest>(
      kAbsorb, serving_, [this](transport::Contact, wire::AbsorbRequest request) { return serve(std::move(request)); });
  const auto read_entry = [&store](dht::Key key, std::string_view name, std::string& out) {
    if (const auto stored = name.starts_with(layout::kCatalogueKind) ? store.get(key, name) : std::nullopt) {
      out.append(bytes_of(stored->version)).append(stored->value);
    }
  };
  dht.reads().serve(kCatalogueEntryService, {.answer = read_entry, .must_be_confirmed = true});
}

Task<Outcome<Absorbed>> Absorber::absorb(CopiedItem item, Time deadline, Absorbing mode) {
  const std::optional<Offer> offer = Offer::parse(item);
  if (!offer || item.entries.bytes().size() > kMaxCopiedItemBytes) {
    co_return bad_request("a copy of a record is malformed, or was changed after its publisher had signed it");
  }
  if (offer->statements.empty() && offer->slots.empty()) {
    co_return Absorbed();
  }
  wire::AbsorbRequest request;
  request.set_lineage(item.lineage);
  request.set_entries(item.entries.bytes());
  request.set_only_counts(mode == Absorbing::dry_run);
  const HolderCall call{.key = offer->id.key,
                        .method = kAbsorb,
                        .needs_first_holder = true,
                        .longest_try = kLongestTry,
                        .expected_hold = kUsualTry,
                        .deadline = deadline};
  const auto question = [&request](Duration time_limit) -> const wire::AbsorbRequest& {
    request.set_time_limit_ms(dht::to_wire_ms(time_limit));
    return request;
  };
  const auto reply = co_await call_holder<wire::AbsorbReply>(&runtime_, &rpc_, &dht_.directory(), call, question);
  if (!reply) {
    co_return not_saved("a copy of a record");
  }
  co_return Absorbed{reply->taken(), reply->undecided(), reply->refused()};
}

Task<wire::AbsorbReply> Absorber::serve(wire::AbsorbRequest request) {
  const Time deadline = runtime_.clock.now() + std::min<Duration>(request.time_limit_ms() * 1ms, kLongestTry);
  wire::AbsorbReply reply;
  std::optional<dht::Batch> entries = dht::Batch::parse(std::move(*request.mutable_entries()));
  std::optional<Offer> offer =
      entries && serving_.size() <= kMaxServed ? Offer::parse({request.lineage(), std::move(*entries)}) : std::nullopt;
  if (!offer) {
    co_return reply;
  }
  offer->has_vouched_dates = offer->has_vouched_dates && !request.is_from_guest();
  const ImageId id = offer->id;
  if (!dht_.leads(id.key)) {
    reply.set_route(dht_.directory().describe_route(id.key));
    co_return reply;
  }
  // Only a catalogue may know of a removal, under a name that the offer lacks.
  if (marks_.awaits_names(id.key)) {
    co_return reply;
  }
  std::optional<AbsorbRun::CatalogueEntries> catalogue = co_await read_catalogues(&*offer, deadline);
  if (!catalogue) {
    co_return reply;
  }
  const std::set<layout::Tag> publishers = offer->publishers;
  AbsorbRun run(runtime_.clock, dht_, store_, index_, std::move(*offer), deadline);
  const std::optional<Absorbed> absorbed =
      request.only_counts() ? run.count(*catalogue) : co_await run.run(std::move(*catalogue));
  // Its writes have passed no guard, so only this tells the finisher of them, even of those that failed.
  bool is_finished = request.only_counts() || co_await finisher_.finish(id);
  for (const layout::Tag publisher : publishers) {
    if (absorbed && is_finished && !request.only_counts()) {
      is_finished = co_await lift_later_lost_names(&dht_, &store_, id, publisher, deadline);
    }
  }
  if (absorbed && is_finished) {
    reply.set_done(true);
    reply.set_taken(absorbed->taken);
    reply.set_undecided(absorbed->undecided);
    reply.set_refused(absorbed->refused);
  }
  co_return reply;
}

Task<std::optional<AbsorbRun::CatalogueEntries>> Absorber::read_catalogues(const Offer* offer, Time deadline) {
  std::vector<std::string> names;
  AbsorbRun::CatalogueEntries entries;
  bool has_failed = false;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    has_failed |= !answer;
    if (ByteReader reader(answer.value_or("")); !reader.done()) {
      entries[names[tag]] = {reader.read<dht::Version>(), std::string(reader.rest())};
    }
  });
  for (const auto& [name, slot] : offer->slots) {
    session.add(kCatalogueEntryService, layout::catalogue_key(offer->id, slot),
                layout::catalogue_name(layout::kCatalogueKind, offer->id, slot), names.size());
    names.push_back(name);
  }
  co_await session.finish();
  co_return has_failed ? std::nullopt : std::optional(std::move(entries));
}

}  // namespace mosaic::search
