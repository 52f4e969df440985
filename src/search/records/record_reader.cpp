#include "search/records/record_reader.h"

#include <algorithm>

#include "search/records/records.pb.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

constexpr dht::ServiceId kRecordService{16};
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

std::string find_thumbnail(storage::DiskStore& store, const StoredRecord& record,
                           const wire::RecordQuestion& question) {
  std::vector<StoredListing> listings = record.listings;
  std::ranges::sort(listings, {}, &StoredListing::version);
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
  reads.serve(kRecordService, {.answer = [&store](dht::Key key, std::string_view bytes, std::string& out) {
                if (wire::RecordQuestion question;
                    question.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
                  out += kAnswerMark;
                  look_up(store, key, question).AppendToString(&out);
                }
              }});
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
  std::vector<std::string> ended_slots(answer.ended_slots().begin(), answer.ended_slots().end());
  if (answer.listings().empty()) {
    return Record{.cleaned_at = dht::Version{answer.cleaned_at()}, .ended_slots = std::move(ended_slots)};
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
