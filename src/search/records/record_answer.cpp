#include "search/records/record_answer.h"

#include <algorithm>
#include <set>

#include "search/records/listing_filter.h"
#include "search/records/lost_names.h"
#include "search/records/own_listing.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"
#include "vision/centres.h"

namespace mosaic::search {

namespace {

// Some 8,000 usual listings of one image. The holder serves searches on the same thread.
constexpr size_t kMaxFilteredBytes = size_t{1} << 20;

using Shown = std::vector<const StoredListing*>;

bool is_own(const StoredListing& listing, const wire::RecordQuestion& question) {
  return question.has_publisher() && listing.slot.publisher == layout::Tag{question.publisher()};
}

bool is_named(const StoredListing& listing, const wire::RecordQuestion& question) {
  return question.has_name() && listing.slot.name == layout::Tag{question.name()};
}

bool is_asked_for(const StoredListing& listing, const wire::RecordQuestion& question) {
  return !question.has_own_after() || (is_own(listing, question) && bytes_of(listing.slot.name) > question.own_after());
}

Shown as_many_as_fit(Shown listings) {
  size_t bytes = 0;
  listings.erase(std::ranges::find_if(listings,
                                      [&](const StoredListing* listing) {
                                        bytes += room_for(listing->encoded_label);
                                        return bytes > kMaxListingBytesPerAnswer;
                                      }),
                 listings.end());
  return listings;
}

// A sample is in that order already, and need not have a publisher's oldest listing.
bool is_senior(const StoredRecord& record, const StoredListing& one, const StoredListing& other) {
  return !record.is_sample && one.origin < other.origin;
}

// Of a crowded image it shows the asker's own, and one of each other publisher, so that none can push out an earlier.
Shown choose_listings(const StoredRecord& record, const wire::RecordQuestion& question) {
  Shown live;
  for (const StoredListing& listing : record.listings) {
    if (listing.live && record.summary && is_asked_for(listing, question)) {
      live.push_back(&listing);
    }
  }
  if (Shown first = as_many_as_fit(live); first.size() == live.size() || question.has_after()) {
    return first;
  }
  std::ranges::stable_sort(live, [&](const auto* one, const auto* other) { return is_senior(record, *one, *other); });
  std::ranges::stable_sort(live, {}, [&](const StoredListing* listing) {
    const bool own = is_own(*listing, question);
    const std::string_view place_in_pages = own && question.own_state() ? bytes_of(listing->slot.name) : "";
    return std::tuple(!own, !(own && is_named(*listing, question)), place_in_pages);
  });
  std::set<layout::Tag> publishers;
  std::erase_if(live, [&](const StoredListing* listing) {
    return !is_own(*listing, question) && !publishers.insert(listing->slot.publisher).second;
  });
  return as_many_as_fit(std::move(live));
}

StoredRecord read_record(storage::DiskStore& store, ImageId id, const wire::RecordQuestion& question) {
  if (question.has_after()) {
    return question.one_of_each() ? StoredRecord::read_page_of_publishers(store, id, question.after())
                                  : StoredRecord::read_page(store, id, question.after());
  }
  std::set<layout::Tag> publishers;
  if (question.has_publisher()) {
    publishers.insert(layout::Tag{question.publisher()});
  }
  for (const std::string& publisher : question.filter().publishers()) {
    publishers.insert(layout::tag_of(publisher));
  }
  return StoredRecord::read_for(store, id, publishers);
}

// What a filter has made of a record.
enum class Sifting : uint8_t { some_may_pass, none_passes, too_many_to_tell };

// Drops the listings that fail. If all do, it keeps one, so that the asker sees that the image is published.
Sifting sift(storage::DiskStore& store, StoredRecord& record, const ListingFilter& filter) {
  if (record.is_sample && filter.publishers.empty()) {
    if (!filter.looks_at_each_listing()) {
      return Sifting::some_may_pass;
    }
    record = StoredRecord::read_page(store, record.id, {}, kMaxFilteredBytes);
  }
  const bool is_whole = !std::exchange(record.is_sample, false) || !filter.publishers.empty();
  std::erase_if(record.listings, [](const StoredListing& listing) { return !listing.live; });
  const auto failing = std::ranges::stable_partition(record.listings, [&](const StoredListing& listing) {
    return filter.passes({ByteReader(listing.publisher).read<PublisherId>(),
                          layout::parse_label(listing.encoded_label).value_or(Label()), listing.date});
  });
  const size_t passing = record.listings.size() - failing.size();
  record.listings.resize(std::min(record.listings.size(), std::max<size_t>(passing, 1)));
  if (!is_whole) {
    return Sifting::too_many_to_tell;
  }
  return passing == 0 ? Sifting::none_passes : Sifting::some_may_pass;
}

// With every part of all its listings, a publisher's state could outgrow a message.
OwnListing abridged(OwnListing listing, bool was_asked_for) {
  if (!was_asked_for) {
    return {
        .version = listing.version, .rank = listing.rank, .done = listing.done, .has_thumbnail = listing.has_thumbnail};
  }
  for (const dht::Entry& entry : std::exchange(listing.replaces, {})) {
    listing.replaces.add({entry.key, entry.name, entry.version, {}});
  }
  return listing;
}

void describe_own(storage::DiskStore& store, const StoredRecord& record, const Shown& shown,
                  const wire::RecordQuestion& question, wire::OwnState& state) {
  const layout::Tag publisher{question.publisher()};
  const auto asked = question.has_name() ? std::optional(layout::Tag{question.name()}) : std::nullopt;
  if (const std::optional<Rank> removed_at = rank_of_removal(store, record.id, publisher);
      removed_at && !lost_listing_follows_removal(store, record.id, publisher, asked)) {
    *state.mutable_removed_at() = encode_rank(*removed_at);
  }
  if (!question.has_name()) {
    for (const layout::Tag name : lost_names(store, record.id, publisher)) {
      state.add_lost_names(static_cast<uint64_t>(name));
    }
  }
  for (uint32_t index = 0; index < shown.size(); ++index) {
    if (const StoredListing& listing = *shown[index]; is_own(listing, question)) {
      wire::OwnListing& own = *state.add_listings();
      own = encode_own_listing(abridged(record.as_own(store, listing), is_named(listing, question)));
      own.set_index(index);
    }
  }
  const auto is_wanted = [&](const auto& any) {
    return any.live && is_own(any, question) && is_asked_for(any, question);
  };
  if (const auto unshown = std::ranges::count_if(record.listings, is_wanted) - state.listings_size();
      unshown > 0 && !shown.empty()) {
    state.set_unshown_listings(static_cast<uint32_t>(unshown));
    state.set_next(std::string(bytes_of(shown.back()->slot.name)));
  }
  for (const StoredListing& listing : record.listings) {
    if (!listing.live && is_own(listing, question) &&
        (is_named(listing, question) || std::cmp_less(state.ended_size(), kMaxOwnEndings))) {
      state.set_any_name_removed(true);
      state.set_name_removed(state.name_removed() || is_named(listing, question));
      wire::OwnState::Ending& ending = *state.add_ended();
      ending.set_without_successor(listing.replaced &&
                                   parse_statement(listing.statement).value_or(wire::Statement()).without_successor());
      ending.set_name(static_cast<uint64_t>(listing.slot.name));
      *ending.mutable_rank() = encode_rank(listing.rank);
      ending.set_replaced(listing.replaced);
      ending.set_done(record.is_done(store, listing));
      // With a rank for each, a publisher's state could outgrow a message.
      *ending.mutable_beneath() = encode_beneath(
          is_named(listing, question) ? listing.beneath
                                      : Beneath{.thumbnail_withdrawn = listing.beneath.thumbnail_withdrawn});
    }
  }
}

bool may_give_thumbnail(layout::Slot slot, const wire::RecordQuestion& question) {
  const auto& wanted = question.filter().publishers();
  return (!question.has_publisher() || slot.publisher == layout::Tag{question.publisher()}) &&
         (wanted.empty() ||
          std::ranges::any_of(wanted, [&](const std::string& key) { return layout::tag_of(key) == slot.publisher; })) &&
         (!question.has_name() || slot.name == layout::Tag{question.name()}) &&
         std::ranges::count(question.passed_over(), static_cast<uint64_t>(slot.publisher)) == 0;
}

bool leaves_out_a_publisher(const StoredRecord& record, const Shown& shown) {
  std::set<layout::Tag> publishers;
  for (const StoredListing* listing : shown) {
    publishers.insert(listing->slot.publisher);
  }
  return std::ranges::any_of(record.listings, [&](const StoredListing& listing) {
    return listing.live && !publishers.contains(listing.slot.publisher);
  });
}

void count_listings(const StoredRecord& record, wire::RecordAnswer& answer) {
  answer.set_counted_listings(std::ranges::count_if(record.listings, &StoredListing::live));
  answer.set_has_uncounted_listings(record.is_sample);
}

// A body that is missing or malformed counts as having it, so that the asker learns of that.
bool has_the_sample(storage::DiskStore& store, const StoredRecord& record, const wire::RecordQuestion& question) {
  const Body body = question.sample().empty() ? Body() : record.read_any_body(store);
  if (body.codes.empty()) {
    return true;
  }
  ByteReader codes(question.sample());
  const auto limits =
      std::span(question.sample_limits().data(),
                std::min<size_t>(question.sample_limits_size(), question.sample().size() / sizeof(vision::Code)));
  size_t found = 0;
  for (const uint32_t limit : limits) {
    found += vision::nearest(codes.read<vision::Code>(), body.codes).distance < limit ? 1 : 0;
  }
  return 4 * found >= limits.size();
}

void describe_live(storage::DiskStore& store, const StoredRecord& record, const Shown& shown,
                   const wire::RecordQuestion& question, wire::RecordAnswer& answer) {
  answer.set_key(static_cast<uint64_t>(record.id.key));
  answer.set_tail(record.id.tail);
  answer.set_summary(std::string(bytes_of(*record.summary)));
  for (const StoredListing* listing : shown) {
    wire::RecordAnswer::Listing& described = *answer.add_listings();
    described.set_publisher(listing->publisher);
    described.set_label(listing->encoded_label);
    described.set_date(static_cast<uint64_t>(listing->date));
  }
  answer.set_has_more_listings(record.is_sample ||
                               std::ssize(shown) < std::ranges::count_if(record.listings, &StoredListing::live));
  if (answer.has_more_listings() && question.has_after()) {
    answer.set_next(std::string(bytes_of(shown.back()->slot)));
  }
  answer.set_has_more_publishers(answer.has_more_listings() && leaves_out_a_publisher(record, shown));
  if (question.own_state()) {
    count_listings(record.is_sample ? StoredRecord::read_page(store, record.id, {}, kMaxCountedListingBytes) : record,
                   answer);
  }
  if (question.filing()) {
    answer.set_filing(read_filing(store, record.id).value_or(index::Filing()).bytes());
  }
}

void add_thumbnail(storage::DiskStore& store, const StoredRecord& record, const wire::RecordQuestion& question,
                   wire::RecordAnswer& answer) {
  FoundThumbnail found =
      record.find_thumbnail(store, [&](layout::Slot slot) { return may_give_thumbnail(slot, question); });
  answer.set_thumbnail(std::move(found.bytes));
  answer.set_thumbnail_publisher(std::move(found.publisher));
}

}  // namespace

wire::RecordAnswer look_up_record(storage::DiskStore& store, dht::Key key, const wire::RecordQuestion& question) {
  const std::vector<ImageId> ids =
      question.has_tail() ? std::vector<ImageId>{{key, question.tail()}} : images_under(store, key);
  wire::RecordAnswer answer;
  for (const ImageId id : ids) {
    StoredRecord record = read_record(store, id, question);
    // Only all the listings tell whose a shared thumbnail is.
    if (question.thumbnail() && record.summary) {
      add_thumbnail(store, record, question, answer);
    }
    const Sifting sifting = question.has_filter() && !question.has_after()
                                ? sift(store, record, ListingFilter::parse(question.filter()))
                                : Sifting::some_may_pass;
    const Shown shown = choose_listings(record, question);
    if (question.own_state()) {
      describe_own(store, record, shown, question, *answer.mutable_own());
    }
    answer.set_lacks_the_sample(!has_the_sample(store, record, question));
    if (!shown.empty()) {
      describe_live(store, record, shown, question, answer);
      answer.set_has_more_publishers(answer.has_more_publishers() || sifting == Sifting::too_many_to_tell);
      if (question.body() && !answer.lacks_the_sample() && (!question.sieves() || sifting != Sifting::none_passes)) {
        answer.set_body(
            store.get(key, layout::part_name(layout::kBodyKind, id)).value_or(storage::StoredValue()).value);
      }
      return answer;
    }
  }
  if (!question.has_tail()) {
    answer.set_cleaned_at(static_cast<uint64_t>(cleaned_at(store, key)));
  }
  return answer;
}

}  // namespace mosaic::search
