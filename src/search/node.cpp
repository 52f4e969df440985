#include "search/node.h"

#include "dht/directory/directory.h"
#include "dht/juries/hearings.h"
#include "search/forks/hand_in.h"
#include "search/guests/deputy.h"
#include "search/guests/guest_guard.h"
#include "search/notes/note_holder.h"
#include "search/records/finisher.h"
#include "search/records/leftover_sweep.h"
#include "search/records/past_guards.h"
#include "search/records/recovery_repair.h"
#include "transport/keyring.h"

namespace mosaic::search {

namespace {

storage::StoreOptions for_records(storage::StoreOptions options) {
  options.kinds_of_removals = {layout::kListingKind, layout::kCatalogueKind};
  return options;
}

}  // namespace

struct Node::Parts {
  Parts(Runtime& runtime, const NodeOptions& options)
      : blocks(options.blocks),
        rpc(runtime, options.secret, options.address, options.keyring),
        store(runtime, for_records(options.store)),
        dht(runtime, rpc, store, options.dht),
        index(runtime, rpc, dht, store, options.index),
        records(
            runtime.clock, dht.reads(), store, [this](dht::Key key) { return repair_marks.awaits_hand_in(key); },
            [this](dht::Key key) { return repair_marks.awaits_names(key); }),
        repair_marks(dht, store),
        catalogues(runtime.clock, dht, store, repair_marks),
        notes(runtime.clock, dht, store, options.publisher_seed),
        finisher(runtime, dht, store, index),
        deputy(runtime, rpc, dht, store, index,
               options.keyring != nullptr && options.keyring->is_guest(options.keyring->incarnation())),
        absorber(runtime, rpc, dht, store, index, finisher, repair_marks),
        restorer(dht, absorber, notes, catalogues, PublisherKey(options.publisher_seed).id()),
        backups(runtime, rpc, dht, store, repair_marks),
        recovery_repair(runtime, dht, store, index, catalogues, absorber, finisher, repair_marks),
        traces(runtime, rpc, dht, store, index, recovery_repair, repair_marks),
        notices(runtime.clock, runtime.log, rpc, dht),
        hand_in(runtime, dht, store, restorer, traces, notices),
        publisher(runtime, dht, index, records, catalogues, options.publisher_seed),
        searcher(runtime, dht.admission(), dht.directory(), dht.reads(), index, records, blocks) {
    guard_against_guests(dht, store);
    dht.let_past_guards(may_pass_the_guards);
    rpc.limit_upload(options.upload_bytes_per_second);
    dht.admission().limit_upload(options.upload_bytes_per_second);
    if (options.gauges_upload) {
      dht.admission().expect_thin_line();
      rpc.gauge_upload([this] { dht.admission().limit_upload(rpc.upload_limit()); });
    }
    repair_marks.also_mend_while([this](dht::Range keys) { return notices.is_awaited(keys); });
    notices.on_notice([this] { recovery_repair.watch(); });
    dht.reads().withhold(kNoteService, [this](dht::Key key) { return repair_marks.awaits_hand_in(key); });
    // A client makes few searches.
    if (!options.dht.client_only) {
      dht.reads().hearings().warm_up();
    }
    sweeping.spawn(sweep_leftovers(&runtime.clock, &dht, &store, &index));
  }

  const Blocks* blocks;
  transport::Rpc rpc;
  storage::DiskStore store;
  dht::Dht dht;
  index::Index index;
  RecordReader records;
  RepairMarks repair_marks;
  CatalogueReader catalogues;
  Notes notes;
  Finisher finisher;
  Deputy deputy;
  Absorber absorber;
  Restorer restorer;
  BackupReader backups;
  RecoveryRepair recovery_repair;
  Traces traces;
  HandInNotices notices;
  HandIn hand_in;
  Publisher publisher;
  Searcher searcher;
  TaskScope sweeping;
};

Node::Node(Runtime& runtime, const NodeOptions& options) : parts_(std::make_unique<Parts>(runtime, options)) {}
Node::~Node() = default;

Publisher& Node::publisher() { return parts_->publisher; }
Searcher& Node::searcher() { return parts_->searcher; }
RecordReader& Node::records() { return parts_->records; }
CatalogueReader& Node::catalogues() { return parts_->catalogues; }
Notes& Node::notes() { return parts_->notes; }
Restorer& Node::restorer() { return parts_->restorer; }
BackupReader& Node::backups() { return parts_->backups; }
const RepairCounters& Node::repair_counters() const { return parts_->recovery_repair.counters(); }
transport::Rpc& Node::rpc() { return parts_->rpc; }
storage::DiskStore& Node::store() { return parts_->store; }
dht::Dht& Node::dht() { return parts_->dht; }
index::Index& Node::index() { return parts_->index; }

Task<Outcome<Record>> Node::get(ImageId id, RecordQuery::Extra extra, Time deadline) {
  return get_live(RecordQuery::of(id, extra), deadline);
}

Task<Outcome<std::string>> Node::thumbnail(ImageId id, std::optional<PublisherId> publisher,
                                           std::optional<std::string> name, Time deadline, ListingFilter filter) {
  RecordQuery query = RecordQuery::of(id, RecordQuery::Extra::thumbnail);
  query.filter = &filter;
  query.publisher = publisher.value_or(parts_->publisher.id());
  query.name = std::move(name);
  Outcome<Record> record = co_await get_live(query, deadline);
  if (record && record->thumbnail.empty() && !publisher) {
    query.publisher.reset();
    record = co_await get_with_any_thumbnail(std::move(query), deadline);
  }
  if (!record) {
    co_return record.failure();
  }
  if (record->thumbnail.empty()) {
    co_return Failure{Failure::Kind::not_found, "no such listing of this image has a thumbnail"};
  }
  co_return std::move(record->thumbnail);
}

// A holder that is left to choose may choose a blocked publisher's, which it has yet to erase.
Task<Outcome<Record>> Node::get_with_any_thumbnail(RecordQuery query, Time deadline) {
  Outcome<Record> record = co_await get_live(query, deadline);
  const Blocks* blocks = parts_->blocks;
  if (blocks == nullptr || blocks->publishers.empty()) {
    co_return record;
  }
  while (record && record->thumbnail_publisher && blocks->publishers.contains(*record->thumbnail_publisher)) {
    query.passed_over.push_back(*record->thumbnail_publisher);
    record = co_await get_live(query, deadline);
  }
  co_return record;
}

Task<Outcome<Record>> Node::get_live(RecordQuery query, Time deadline) {
  const ImageId id{query.key, *query.tail};
  std::optional<Record> record = co_await records().read(query, deadline);
  if (!record) {
    co_return Failure{Failure::Kind::busy, "no holder of the image's record answered; try again"};
  }
  if (const Blocks* blocks = parts_->blocks) {
    blocks->apply_to(*record);
    if (query.publisher && blocks->publishers.contains(*query.publisher)) {
      record->thumbnail.clear();
    }
  }
  if (query.filter != nullptr) {
    query.filter->apply_to(*record);
  }
  if (!record->live() && !record->has_more_publishers && record->next.empty()) {
    co_return Failure{Failure::Kind::not_found, "no image with the id " + id.text() + " is published"};
  }
  co_return std::move(*record);
}

Task<Outcome<index::Audit>> Node::audit(ImageId id, Time deadline) {
  Outcome<Record> record = co_await get(id, RecordQuery::Extra::filed_body, deadline);
  if (!record) {
    co_return record.failure();
  }
  const std::optional<index::Audit> audit =
      co_await index().audit(id.key, std::move(record->body.codes), std::move(record->filing), deadline);
  if (!audit) {
    co_return Failure{Failure::Kind::busy, "the holders of the image's words are busy or silent; try again"};
  }
  co_return *audit;
}

uint64_t Node::images_stored() const { return parts_->store.count_of_kind(layout::kSummaryKind); }

bool Node::has_copies_to_hand_in() const { return parts_->hand_in.is_pending(); }

std::optional<std::string> Node::damage_to_hand_in() const { return parts_->hand_in.damage(); }

bool Node::is_mending() const {
  return !parts_->dht.directory().peers().owing_records().empty() ||
         std::ranges::any_of(parts_->dht.status().ranges, [this](const dht::RangeStatus& held) {
           return held.answers_reads && parts_->repair_marks.lacks(RepairStep::leftovers, held.range.first);
         });
}

size_t Node::records_to_tidy() const { return parts_->finisher.backlog(); }

}  // namespace mosaic::search
