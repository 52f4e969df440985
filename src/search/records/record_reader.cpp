#include "search/records/record_reader.h"

#include <algorithm>

#include "search/records/records.pb.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// The format's version. It also keeps the empty answer to an unreadable question from meaning "not published".
constexpr char kAnswerMark = 1;
// Keeps an answer within one message. The finisher sees to any others.
constexpr int kMostEndedSlots = 512;

std::string encode_question(const RecordQuery& query) {
  wire::RecordQuestion question;
  if (query.tail) {
    question.set_tail(*query.tail);
  }
  question.set_filing(query.extra == RecordQuery::Extra::filed_body);
  question.set_body(query.extra == RecordQuery::Extra::body || question.filing());
  question.set_thumbnail(query.extra == RecordQuery::Extra::thumbnail);
  question.set_ended_slots(query.extra == RecordQuery::Extra::ended_slots);
  question.set_own_state(query.extra == RecordQuery::Extra::own_state);
  if (query.publisher) {
    question.set_publisher(static_cast<uint64_t>(layout::tag_of(bytes_of(*query.publisher))));
  }
  if (query.name) {
    question.set_name(static_cast<uint64_t>(layout::tag_of(*query.name)));
  }
  return question.SerializeAsString();
}

void describe_ended(storage::DiskStore& store, const StoredRecord& record, wire::RecordAnswer& answer) {
  for (const StoredListing& listing : record.unsettled_listings(store)) {
    if (!listing.live && answer.ended_slots_size() < kMostEndedSlots) {
      answer.add_ended_slots(std::string(bytes_of(listing.slot)));
    }
  }
}

void describe_own(storage::DiskStore& store, const StoredRecord& record, const wire::RecordQuestion& question,
                  wire::OwnState& state) {
  const layout::Tag publisher{question.publisher()};
  state.set_removed(store.version_of(record.id.key, layout::tombstone_name(record.id, publisher)).has_value());
  uint32_t live_before = 0;
  for (const StoredListing& listing : record.listings) {
    const uint32_t index = std::exchange(live_before, live_before + (listing.live ? 1 : 0));
    if (listing.slot.publisher != publisher) {
      continue;
    }
    const bool is_named = question.has_name() && listing.slot.name == layout::Tag{question.name()};
    if (!listing.live) {
      state.set_any_name_removed(true);
      state.set_name_removed(state.name_removed() || is_named);
    } else if (record.summary) {
      wire::OwnState::Listing& own = *state.add_listings();
      own.set_index(index);
      own.set_version(static_cast<uint64_t>(listing.version));
      own.set_origin(static_cast<uint64_t>(listing.origin));
      own.set_inherited(static_cast<uint32_t>(listing.inherited.to_ulong()));
      own.set_never_given(static_cast<uint32_t>(listing.never_given.to_ulong()));
      own.set_claim(static_cast<uint64_t>(listing.turn.claim));
      own.set_left_out(static_cast<uint32_t>(listing.turn.left_out.to_ulong()));
      own.set_brought_thumbnail(listing.turn.brought_thumbnail);
      own.set_brought_detail(listing.turn.brought_detail);
      *own.mutable_edited_at() = encode_edits(listing.edits);
      own.set_done(record.is_done(store, listing));
      own.set_has_thumbnail(listing.thumbnail ? listing.thumbnail != layout::tag_of("")
                                              : !record.read_thumbnail(store, listing).empty());
      const dht::Batch tombstones = dht::Batch::parse(is_named ? listing.replaces : "").value_or(dht::Batch());
      dht::Batch unsigned_tombstones;
      for (const dht::Entry& entry : tombstones) {
        unsigned_tombstones.add({entry.key, entry.name, entry.version, {}});
      }
      own.set_replaces(unsigned_tombstones.bytes());
    }
  }
}

// Nothing unless it fits the listings.
std::optional<OwnState> parse_own(const wire::OwnState& encoded, const std::vector<Listing>& listings) {
  OwnState state{.removed = encoded.removed(),
                 .any_name_removed = encoded.any_name_removed(),
                 .name_removed = encoded.name_removed()};
  for (const wire::OwnState::Listing& own : encoded.listings()) {
    std::optional<dht::Batch> replaces = dht::Batch::parse(own.replaces());
    if (own.index() >= listings.size() || !replaces) {
      return std::nullopt;
    }
    state.listings.push_back(
        {.label = listings[own.index()].label,
         .version = dht::Version{own.version()},
         .done = own.done(),
         .has_thumbnail = own.has_thumbnail(),
         .replaces = std::move(*replaces),
         .inherited = own.inherited(),
         .never_given = own.never_given(),
         .origin = dht::Version{own.origin()},
         .turn = {dht::Version{own.claim()}, own.left_out(), own.brought_thumbnail(), own.brought_detail()},
         .edits = parse_edits(own.edited_at())});
  }
  return state;
}

std::string find_thumbnail(storage::DiskStore& store, const StoredRecord& record,
                           const wire::RecordQuestion& question) {
  std::vector<StoredListing> listings = record.listings;
  std::ranges::sort(listings, {}, &StoredListing::origin);
  for (const StoredListing& listing : listings) {
    if (listing.live && (!question.has_publisher() || listing.slot.publisher == layout::Tag{question.publisher()}) &&
        (!question.has_name() || listing.slot.name == layout::Tag{question.name()})) {
      if (std::string thumbnail = record.read_thumbnail(store, listing); !thumbnail.empty()) {
        return thumbnail;
      }
    }
  }
  return {};
}

void describe_live(storage::DiskStore& store, StoredRecord record, const wire::RecordQuestion& question,
                   wire::RecordAnswer& answer) {
  answer.set_key(static_cast<uint64_t>(record.id.key));
  answer.set_tail(record.id.tail);
  answer.set_summary(std::string(bytes_of(*record.summary)));
  for (StoredListing& listing : record.listings) {
    if (listing.live) {
      wire::Statement& statement = *answer.add_listings();
      statement.set_publisher(std::move(listing.publisher));
      statement.set_label(std::move(listing.encoded_label));
    }
  }
  if (question.filing()) {
    answer.set_filing(read_filing(store, record.id).value_or(index::Filing()).bytes());
  }
  if (question.body()) {
    std::optional<storage::StoredValue> body =
        store.get(record.id.key, layout::part_name(layout::kBodyKind, record.id));
    answer.set_body(body ? std::move(body->value) : "");
  } else if (question.thumbnail()) {
    answer.set_thumbnail(find_thumbnail(store, record, question));
  }
}

wire::RecordAnswer look_up(storage::DiskStore& store, dht::Key key, const wire::RecordQuestion& question) {
  const std::vector<ImageId> ids =
      question.has_tail() ? std::vector<ImageId>{{key, question.tail()}} : images_under(store, key);
  wire::RecordAnswer answer;
  for (const ImageId id : ids) {
    StoredRecord record = StoredRecord::read(store, id);
    if (question.ended_slots()) {
      describe_ended(store, record, answer);
    }
    if (question.own_state()) {
      describe_own(store, record, question, *answer.mutable_own());
    }
    if (record.summary && record.has_live_listing()) {
      describe_live(store, std::move(record), question, answer);
      return answer;
    }
  }
  if (!question.has_tail()) {
    answer.set_cleaned_at(static_cast<uint64_t>(cleaned_at(store, key)));
  }
  return answer;
}

}  // namespace

RecordReader::RecordReader(dht::Reads& reads, storage::DiskStore& store) : reads_(reads) {
  reads.serve(kRecordService, {.answer =
                                   [&store](dht::Key key, std::string_view bytes, std::string& out) {
                                     if (wire::RecordQuestion question;
                                         question.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
                                       out += kAnswerMark;
                                       look_up(store, key, question).AppendToString(&out);
                                     }
                                   },
                               .must_be_confirmed = true});
}

Task<std::optional<Record>> RecordReader::read(RecordQuery query, Time deadline) {
  co_return parse(co_await reads_.read(kRecordService, query.key, encode_question(query), deadline));
}

Task<std::vector<Record>> RecordReader::read_copies(RecordQuery query, Time all_due, Time deadline) {
  const std::vector<dht::HolderAnswer> replies =
      co_await reads_.read_all(kRecordService, query.key, encode_question(query), all_due);
  std::vector<Record> copies;
  for (const dht::HolderAnswer& reply : replies) {
    if (std::optional<Record> copy = parse(reply.answer)) {
      copies.push_back(std::move(*copy));
    }
  }
  // Only a read of one holder waits for a range that is between leases.
  if (copies.empty()) {
    if (std::optional<Record> copy = co_await read(std::move(query), deadline)) {
      copies.push_back(std::move(*copy));
    }
  }
  co_return copies;
}

void RecordReader::add_to(dht::ReadSession& session, const RecordQuery& query, uint64_t tag) {
  session.add(kRecordService, query.key, encode_question(query), tag);
}

std::optional<Record> RecordReader::parse(std::optional<std::string_view> bytes) {
  wire::RecordAnswer answer;
  if (!bytes || !bytes->starts_with(kAnswerMark) ||
      !answer.ParseFromArray(bytes->data() + 1, static_cast<int>(bytes->size() - 1))) {
    return std::nullopt;
  }
  std::vector<std::string> ended_slots(answer.ended_slots().begin(), answer.ended_slots().end());
  if (answer.listings().empty()) {
    return Record{.cleaned_at = dht::Version{answer.cleaned_at()},
                  .ended_slots = std::move(ended_slots),
                  .own = parse_own(answer.own(), {}).value_or(OwnState())};
  }
  const std::optional<layout::Summary> summary = layout::Summary::parse(answer.summary());
  if (!summary) {
    return std::nullopt;
  }
  Record record{.id = {dht::Key{answer.key()}, answer.tail()},
                .descriptor_count = summary->descriptor_count,
                .width = summary->width,
                .height = summary->height,
                .has_keypoints = summary->keypoint_count > 0,
                .thumbnail = std::move(*answer.mutable_thumbnail()),
                .ended_slots = std::move(ended_slots)};
  for (const wire::Statement& statement : answer.listings()) {
    std::optional<Label> label = layout::parse_label(statement.label());
    if (!label) {
      return std::nullopt;
    }
    record.listings.push_back({ByteReader(statement.publisher()).read<PublisherId>(), std::move(*label)});
  }
  std::optional<OwnState> own = parse_own(answer.own(), record.listings);
  if (!own) {
    return std::nullopt;
  }
  record.own = std::move(*own);
  if (answer.has_body()) {
    std::optional<Body> body = layout::parse_body(answer.body(), *summary);
    if (!body) {
      return std::nullopt;
    }
    record.body = std::move(*body);
    record.has_keypoints = !record.body.keypoints.empty();
  }
  if (answer.has_filing()) {
    std::optional<index::Filing> filing = index::Filing::parse(answer.filing());
    if (!filing) {
      return std::nullopt;
    }
    record.filing = std::move(*filing);
  }
  return record;
}

}  // namespace mosaic::search
