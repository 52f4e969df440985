#include "search/records/record_reader.h"

#include <algorithm>

#include "search/records/own_listing.h"
#include "search/records/records.pb.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// The format's version. It also keeps the empty answer to an unreadable question from meaning "not published".
constexpr char kAnswerMark = 1;

std::string encode_question(const RecordQuery& query) {
  wire::RecordQuestion question;
  if (query.tail) {
    question.set_tail(*query.tail);
  }
  question.set_filing(query.extra == RecordQuery::Extra::filed_body);
  question.set_body(query.extra == RecordQuery::Extra::body || question.filing());
  question.set_thumbnail(query.extra == RecordQuery::Extra::thumbnail);
  question.set_own_state(query.extra == RecordQuery::Extra::own_state);
  if (query.publisher) {
    question.set_publisher(static_cast<uint64_t>(layout::tag_of(bytes_of(*query.publisher))));
  }
  if (query.name) {
    question.set_name(static_cast<uint64_t>(layout::tag_of(*query.name)));
  }
  return question.SerializeAsString();
}

// With every part of all its listings, a publisher's state could outgrow a message.
OwnListing abridged(OwnListing listing, bool is_named) {
  if (!is_named) {
    return {
        .version = listing.version, .rank = listing.rank, .done = listing.done, .has_thumbnail = listing.has_thumbnail};
  }
  for (const dht::Entry& entry : std::exchange(listing.replaces, {})) {
    listing.replaces.add({entry.key, entry.name, entry.version, {}});
  }
  return listing;
}

void describe_own(storage::DiskStore& store, const StoredRecord& record, const wire::RecordQuestion& question,
                  wire::OwnState& state) {
  const layout::Tag publisher{question.publisher()};
  if (const std::optional<Rank> removed_at = rank_of_removal(store, record.id, publisher)) {
    *state.mutable_removed_at() = encode_rank(*removed_at);
  }
  uint32_t live_before = 0;
  for (const StoredListing& listing : record.listings) {
    const uint32_t index = std::exchange(live_before, live_before + (listing.live ? 1 : 0));
    if (listing.slot.publisher != publisher) {
      continue;
    }
    const bool is_named = question.has_name() && listing.slot.name == layout::Tag{question.name()};
    if (listing.live && record.summary) {
      wire::OwnListing& own = *state.add_listings();
      own = encode_own_listing(abridged(record.as_own(store, listing), is_named));
      own.set_index(index);
    } else if (!listing.live && (is_named || std::cmp_less(state.ended_size(), kMaxOwnEndings))) {
      state.set_any_name_removed(true);
      state.set_name_removed(state.name_removed() || is_named);
      wire::OwnState::Ending& ending = *state.add_ended();
      ending.set_name(static_cast<uint64_t>(listing.slot.name));
      *ending.mutable_rank() = encode_rank(listing.rank);
      ending.set_replaced(listing.replaced);
      ending.set_done(record.is_done(store, listing));
    }
  }
}

// Nothing unless it fits the listings.
std::optional<OwnState> parse_own(const wire::OwnState& encoded, const std::vector<Listing>& listings) {
  OwnState state{.removed = encoded.has_removed_at(),
                 .any_name_removed = encoded.any_name_removed(),
                 .name_removed = encoded.name_removed()};
  if (encoded.has_removed_at()) {
    state.removed_at = parse_rank(encoded.removed_at());
  }
  for (const wire::OwnListing& own : encoded.listings()) {
    if (own.index() >= listings.size()) {
      return std::nullopt;
    }
    state.listings.push_back(parse_own_listing(own, listings[own.index()].label));
  }
  for (const wire::OwnState::Ending& ending : encoded.ended()) {
    state.ended.push_back({layout::Tag{ending.name()}, parse_rank(ending.rank()), ending.replaced(), ending.done()});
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

void RecordReader::add_to(dht::ReadSession& session, const RecordQuery& query, uint64_t tag) {
  session.add(kRecordService, query.key, encode_question(query), tag);
}

std::optional<Record> RecordReader::parse(std::optional<std::string_view> bytes) {
  wire::RecordAnswer answer;
  if (!bytes || !bytes->starts_with(kAnswerMark) ||
      !answer.ParseFromArray(bytes->data() + 1, static_cast<int>(bytes->size() - 1))) {
    return std::nullopt;
  }
  if (answer.listings().empty()) {
    return Record{.cleaned_at = dht::Version{answer.cleaned_at()},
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
                .thumbnail = std::move(*answer.mutable_thumbnail())};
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
