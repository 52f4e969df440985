#include "search/records/record_reader.h"

#include <set>

#include "search/records/layout.h"
#include "search/records/own_listing.h"
#include "search/records/record_answer.h"
#include "search/records/records.pb.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

// The format's version. It also keeps the empty answer to an unreadable question from meaning "not published".
constexpr char kAnswerMark = 1;
// In its place while the answer may change with a hand-in, or with the names that a recovery has lost.
constexpr char kDoubtMark = 2;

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
  for (const PublisherId& publisher : query.passed_over) {
    question.add_passed_over(static_cast<uint64_t>(layout::tag_of(bytes_of(publisher))));
  }
  if (query.filter != nullptr && !query.filter->empty()) {
    *question.mutable_filter() = query.filter->encode();
    question.set_sieves(query.sieves);
  }
  if (query.own_after) {
    question.set_own_after(*query.own_after);
  }
  if (query.after) {
    question.set_after(*query.after);
    question.set_one_of_each(query.one_of_each);
  }
  if (!query.sample.codes.empty()) {
    question.set_sample(std::string(bytes_of_all(std::span(query.sample.codes))));
    question.mutable_sample_limits()->Assign(query.sample.limits.begin(), query.sample.limits.end());
  }
  return question.SerializeAsString();
}

// Nothing unless it fits the listings.
std::optional<OwnState> parse_own(const wire::OwnState& encoded, const std::vector<Listing>& listings) {
  OwnState state{.unshown_listings = encoded.unshown_listings(),
                 .next = encoded.next(),
                 .removed = encoded.has_removed_at(),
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
    state.ended.push_back({layout::Tag{ending.name()}, parse_rank(ending.rank()), ending.replaced(), ending.done(),
                           parse_beneath(ending.beneath())});
    state.ended.back().without_successor = ending.without_successor();
  }
  for (const uint64_t name : encoded.lost_names()) {
    state.lost_names.push_back(layout::Tag{name});
  }
  return state;
}

// Whether it says that the publisher does not list the image, or not under the name that was asked for.
bool denies_a_listing(const wire::RecordQuestion& question, const wire::RecordAnswer& answer) {
  return question.own_state() && std::ranges::none_of(answer.own().listings(), [&](const wire::OwnListing& own) {
           const std::optional<Label> label =
               layout::parse_label(answer.listings(static_cast<int>(own.index())).label());
           return !question.has_name() || (label && layout::tag_of(label->name) == layout::Tag{question.name()});
         });
}

}  // namespace

RecordReader::RecordReader(Clock& clock, dht::Reads& reads, storage::DiskStore& store, Awaits awaits_hand_in,
                           Awaits awaits_names)
    : clock_(clock), reads_(reads), awaits_hand_in_(std::move(awaits_hand_in)), awaits_names_(std::move(awaits_names)) {
  const auto look_up = [this, &store](dht::Key key, std::string_view bytes, std::string& out) {
    if (wire::RecordQuestion question; question.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      const wire::RecordAnswer answer = look_up_record(store, key, question);
      const bool is_in_doubt = awaits_hand_in_(key) || (denies_a_listing(question, answer) && awaits_names_(key));
      out += is_in_doubt ? kDoubtMark : kAnswerMark;
      answer.AppendToString(&out);
    }
  };
  reads.serve(kRecordService, {.answer = look_up, .must_be_confirmed = true});
}

Task<std::optional<Record>> RecordReader::read(RecordQuery query, Time deadline, dht::ReadProof* proof) {
  for (;; co_await Sleep(clock_, kHandInPoll)) {
    // This peer's own notice may not have reached the holders yet.
    if (!awaits_hand_in_(query.key)) {
      const auto answer = co_await reads_.read(kRecordService, query.key, encode_question(query), deadline, proof);
      if (!answer || !answer->starts_with(kDoubtMark)) {
        co_return parse(answer);
      }
    }
    if (clock_.now() + kHandInPoll >= deadline) {
      co_return std::nullopt;
    }
  }
}

Task<> RecordReader::add_missing_publishers(Record* record, size_t* pages_left, Time deadline) {
  std::set<PublisherId> shown;
  for (const Listing& listing : record->listings) {
    shown.insert(listing.publisher);
  }
  RecordQuery query{.key = record->id.key, .tail = record->id.tail, .after = "", .one_of_each = true};
  for (; record->has_more_publishers && *pages_left > 0; --*pages_left) {
    std::optional<Record> page =
        parse(co_await reads_.read(kRecordService, query.key, encode_question(query), deadline));
    if (!page) {
      break;
    }
    for (Listing& listing : page->listings) {
      if (shown.insert(listing.publisher).second) {
        record->listings.push_back(std::move(listing));
      }
    }
    record->has_more_publishers = page->has_more_listings;
    query.after = page->next;
  }
}

void RecordReader::add_to(dht::ReadSession& session, const RecordQuery& query, uint64_t tag) {
  session.add(kRecordService, query.key, encode_question(query), tag);
}

std::optional<Record> RecordReader::parse(std::optional<std::string_view> bytes) {
  wire::RecordAnswer answer;
  if (!bytes || !(bytes->starts_with(kAnswerMark) || bytes->starts_with(kDoubtMark)) ||
      !answer.ParseFromArray(bytes->data() + 1, static_cast<int>(bytes->size() - 1))) {
    return std::nullopt;
  }
  if (answer.listings().empty()) {
    return Record{.cleaned_at = dht::Version{answer.cleaned_at()},
                  .lacks_the_sample = answer.lacks_the_sample(),
                  .own = parse_own(answer.own(), {}).value_or(OwnState())};
  }
  const std::optional<layout::Summary> summary = layout::Summary::parse(answer.summary());
  if (!summary) {
    return std::nullopt;
  }
  Record record{.id = {dht::Key{answer.key()}, answer.tail()},
                .has_more_listings = answer.has_more_listings(),
                .next = answer.next(),
                .has_more_publishers = answer.has_more_publishers(),
                .descriptor_count = summary->descriptor_count,
                .width = summary->width,
                .height = summary->height,
                .has_keypoints = summary->keypoint_count > 0,
                .lacks_the_sample = answer.lacks_the_sample(),
                .thumbnail = std::move(*answer.mutable_thumbnail()),
                .counted_listings = answer.counted_listings(),
                .has_uncounted_listings = answer.has_uncounted_listings()};
  for (const wire::RecordAnswer::Listing& listing : answer.listings()) {
    std::optional<Label> label = layout::parse_label(listing.label());
    if (!label) {
      return std::nullopt;
    }
    record.listings.push_back(
        {ByteReader(listing.publisher()).read<PublisherId>(), std::move(*label), Stamp{listing.date()}});
  }
  std::optional<OwnState> own = parse_own(answer.own(), record.listings);
  if (!own) {
    return std::nullopt;
  }
  record.own = std::move(*own);
  if (!answer.thumbnail_publisher().empty()) {
    record.thumbnail_publisher = ByteReader(answer.thumbnail_publisher()).read<PublisherId>();
  }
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
