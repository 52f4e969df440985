#include "tests/simulator/checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/directory/directory.h"
#include "search/records/stored_record.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kPromisedCopies = 3;

// Which of the picture's postings the store has, under any word.
std::vector<bool> postings_in(storage::DiskStore& store, const Picture& picture) {
  std::vector<bool> found(picture.codes.size());
  const storage::PostingName first({.image = picture.id.key});
  const std::string_view of_image = first.view().substr(0, storage::PostingName::kBytes - sizeof(uint16_t));
  for (const storage::ListSummary& list : store.lists_in({})) {
    store.scan_prefix(list.word, of_image, [&](const dht::Entry& entry) {
      if (const auto posting = storage::Posting::parse(entry); posting && posting->value) {
        found.at(posting->id.ordinal) = posting->value->code == picture.codes.at(posting->id.ordinal);
      }
      return true;
    });
  }
  return found;
}

void add_words_under(index::Word word, const index::Vocabulary& vocabulary, std::set<index::Word>& words) {
  if (!words.insert(word).second) {
    return;
  }
  for (const index::Plan* plan : vocabulary.plans_of(word)) {
    for (size_t i = 0; i < plan->fanout(); ++i) {
      add_words_under(plan->successor(i), vocabulary, words);
    }
  }
}

// Those to which lookups are led, and by one plan only.
std::set<index::Word> undisputed_words(const index::Vocabulary& vocabulary) {
  std::set<index::Word> words;
  std::set<index::Word> disputed;
  add_words_under(index::kFirstWord, vocabulary, words);
  for (const index::Word word : words) {
    if (vocabulary.plans_of(word).size() > 1) {
      add_words_under(word, vocabulary, disputed);
    }
  }
  std::erase_if(words, [&](index::Word word) { return disputed.contains(word); });
  return words;
}

std::string text_of(dht::Key key) { return fmt::format("{:016x}", static_cast<uint64_t>(key)); }

bool is_part_of_image(std::string_view name) {
  return name.starts_with(search::layout::kSummaryKind) || name.starts_with(search::layout::kBodyKind) ||
         name.starts_with(search::layout::kFilingKind) || name.starts_with(search::layout::kThumbnailKind);
}

}  // namespace

index::Filing stored_filing(const std::vector<Peer*>& peers, search::ImageId id) {
  for (Peer* peer : peers) {
    if (auto filing = search::read_filing(peer->node->store(), id); filing && filing->moved() > 0) {
      return *filing;
    }
  }
  return {};
}

Checker::Checker(simulated::World& world, Cluster& cluster, const std::deque<Image>& images)
    : world_(world), cluster_(cluster), images_(images) {
  for (size_t publisher = 0; publisher < Cluster::kPublishers; ++publisher) {
    publishers_.push_back(cluster.peer(publisher).node->publisher().id());
  }
}

void Checker::report(std::string_view rule, std::string_view what) {
  const std::string line = fmt::format("{} at {:.6f} s: {}", rule,
                                       std::chrono::duration<double>(world_.now().time_since_epoch()).count(), what);
  cluster_.note("VIOLATION " + line);
  violation_ = violation_.value_or(line);
}

void Checker::report(std::string_view rule, const Image& image, Span read, std::string_view what) {
  report(rule, fmt::format("{}; image {}, read #{}..{}, writes {}", what, image.picture.id.text(), read.began,
                           read.ended, image.history.text()));
}

void Checker::acknowledged_postings_have_three_copies(const Image& image, Span publish, Time began) {
  const Span now{.began = publish.ended + 1, .ended = publish.ended + 1};
  if (image.history.of_image(now) != Expected::present) {
    return;
  }
  std::vector<size_t> copies(image.picture.codes.size());
  for (Peer& peer : cluster_.peers()) {
    // A peer that was harmed or overruled while the acknowledgement travelled may have had the posting.
    const bool excused = peer.harmed_at >= began || (is_forked_ && (!peer.up() || peer.node->has_copies_to_hand_in()));
    const std::vector<bool> stored =
        peer.up() ? postings_in(peer.node->store(), image.picture) : std::vector<bool>(copies.size());
    for (size_t ordinal = 0; ordinal < copies.size(); ++ordinal) {
      copies[ordinal] += excused || stored[ordinal] ? 1 : 0;
    }
  }
  if (const auto fewest = std::ranges::min_element(copies); *fewest < kPromisedCopies) {
    report("promise 1", image, now,
           fmt::format("posting {} was acknowledged with {} copies", fewest - copies.begin(), *fewest));
  }
}

void Checker::set_forked(bool forked) {
  for (const Image& image : images_) {
    const dht::Key key = image.picture.id.key;
    const size_t writes = image.history.write_count();
    if (std::exchange(writes_before_fork_[key], writes) != writes && is_forked_) {
      written_in_a_fork_.insert(key);
    }
  }
  is_forked_ = forked;
  has_forked_ |= forked;
}

bool Checker::must_outlive_a_machine() const {
  return is_calm_ && std::ranges::all_of(cluster_.running(), [](Peer* peer) {
           return peer->node->dht().directory().peers().machine_count() >= dht::kMachinesToSpareOne;
         });
}

void Checker::acknowledged_postings_are_on_two_machines(const Image& image, Span publish) {
  if (image.history.write_count() > 1 || !must_outlive_a_machine()) {
    return;
  }
  std::vector<std::set<size_t>> machines(image.picture.codes.size());
  for (Peer* peer : cluster_.running()) {
    const std::vector<bool> stored = postings_in(peer->node->store(), image.picture);
    for (size_t ordinal = 0; ordinal < machines.size(); ++ordinal) {
      if (stored[ordinal]) {
        machines[ordinal].insert(cluster_.machine_of(peer->number));
      }
    }
  }
  if (std::ranges::any_of(machines, [](const std::set<size_t>& some) { return some.size() < 2; })) {
    report("machines", image, publish, "a posting was acknowledged with all its copies on one");
  }
}

bool Checker::holders_store_every_posting(Moment now) {
  const index::Vocabulary& vocabulary = cluster_.running().front()->node->index().vocabulary();
  Inspection inspection{.vocabulary = vocabulary};
  for (const Image& image : images_) {
    if (const Span read{.began = now, .ended = now}; image.history.of_image(read) == Expected::present) {
      if (const std::optional<index::Filing> filing = agreed_filing(image, read, inspection)) {
        holders_store(image, *filing, read, inspection);
      }
    }
  }
  for (Peer* peer : cluster_.running()) {
    for (const storage::ListSummary& list : peer->node->store().lists_in({})) {
      if (list.length > 0 && vocabulary.retirement_of(list.word) != nullptr &&
          std::ranges::count(cluster_.holders_of(list.word), peer) > 0) {
        report("clean-up", fmt::format("{} keeps the list of the retired word {}", peer->name(), text_of(list.word)));
      }
    }
  }
  if (inspection.awaiting_repair.empty()) {
    excused_.clear();
  }
  return inspection.awaiting_repair.empty();
}

std::optional<index::Filing> Checker::agreed_filing(const Image& image, Span now, Inspection& inspection) {
  const search::ImageId id = image.picture.id;
  std::optional<index::Filing> agreed;
  for (Peer* holder : cluster_.holders_of(id.key)) {
    storage::DiskStore& store = holder->node->store();
    const uint64_t damage_found = holder->may_hide_damage ? store.totals().damage_found : 0;
    const std::optional<index::Filing> filing = search::read_filing(store, id);
    if (excuses_loss(*holder, id.key, damage_found)) {
      inspection.awaiting_repair.emplace(holder->number, id.key);
    } else if (!filing || (agreed && filing != agreed)) {
      report("promise 1", image, now,
             fmt::format("holder {} has {} filing of it", holder->name(), filing ? "another" : "no"));
    } else {
      agreed = filing;
    }
  }
  return agreed;
}

index::Word Checker::word_of_posting(const Picture& picture, size_t ordinal, const index::Filing& filing,
                                     const index::Vocabulary& vocabulary) {
  const storage::PostingId id{picture.id.key, static_cast<uint16_t>(ordinal)};
  for (const index::Word word :
       vocabulary.words_by_every_plan(picture.codes[ordinal], id.image, filing.word_of(ordinal))) {
    if (const auto posting = cluster_.holders_of(word).front()->node->store().find_posting(word, id);
        posting && posting->value) {
      return word;
    }
  }
  return vocabulary.word_for(picture.codes[ordinal], id.image, filing.word_of(ordinal));
}

void Checker::holders_store(const Image& image, const index::Filing& filing, Span now, Inspection& inspection) {
  const Picture& picture = image.picture;
  for (size_t ordinal = 0; ordinal < picture.codes.size(); ++ordinal) {
    const index::Word word = word_of_posting(picture, ordinal, filing, inspection.vocabulary);
    if (!inspection.holders.contains(word)) {
      inspection.holders[word] = cluster_.holders_of(word);
    }
    for (Peer* holder : inspection.holders[word]) {
      if (inspection.awaiting_repair.contains({holder->number, word})) {
        continue;
      }
      storage::DiskStore& store = holder->node->store();
      const uint64_t damage_found = holder->may_hide_damage ? store.totals().damage_found : 0;
      const auto posting = store.find_posting(word, {picture.id.key, static_cast<uint16_t>(ordinal)});
      if (excuses_loss(*holder, word, damage_found)) {
        inspection.awaiting_repair.emplace(holder->number, word);
      } else if (!posting || !posting->value || posting->value->code != picture.codes[ordinal]) {
        report("promise 1", image, now,
               fmt::format("holder {} of word {} {} posting {}", holder->name(), text_of(word),
                           posting ? "has deleted" : "lacks", ordinal));
        return;
      }
    }
  }
}

bool Checker::excuses_loss(Peer& holder, index::Word word, uint64_t damage_found_before) {
  return holder.may_hide_damage && holder.node->store().totals().damage_found > damage_found_before &&
         !holder.answers_for(word) && excused_.emplace(holder.number, word).second;
}

void Checker::holders_keep_no_removed_posting(Moment now) {
  const Span read{.began = now, .ended = now};
  std::map<dht::Key, const Image*> removed;
  std::map<dht::Key, index::Filing> filings;
  for (const Image& image : images_) {
    const search::ImageId id = image.picture.id;
    if (image.history.of_image(read) == Expected::absent) {
      removed[id.key] = &image;
      removed_postings_checked_ += image.picture.codes.size();
    } else {
      filings[id.key] = stored_filing(cluster_.holders_of(id.key), id);
    }
  }
  // The handovers of an overruled side leave lists under other words, which only take room.
  const std::set<index::Word> words = undisputed_words(cluster_.running().front()->node->index().vocabulary());
  for (Peer* peer : cluster_.running()) {
    for (const dht::RangeStatus& status : peer->node->dht().status().ranges) {
      if (status.role != "serving") {
        continue;
      }
      peer->node->store().scan(status.range.first, {}, status.range.last(), [&](const dht::Entry& entry) {
        const auto posting = storage::Posting::parse(entry);
        if (!posting || !posting->value || (has_forked_ && !words.contains(entry.key)) ||
            may_be_of_an_overruled_record(*peer, *posting)) {
          return true;
        }
        if (removed.contains(posting->id.image)) {
          report("clean-up", *removed[posting->id.image], read,
                 fmt::format("holder {} of word {} keeps posting {}", peer->name(), text_of(entry.key),
                             posting->id.ordinal));
        } else if (filings.contains(posting->id.image)) {
          posting_lies_as_filed(*peer, entry.key, *posting, filings[posting->id.image]);
        }
        return true;
      });
    }
    for (const auto& [key, image] : removed) {
      peer->node->store().scan(key, {}, key, [&](const dht::Entry& entry) {
        if (!entry.value.empty() && is_part_of_image(entry.name)) {
          report("clean-up", *image, read,
                 fmt::format("{} keeps entry '{}' of its record", peer->name(), entry.name[0]));
        }
        return true;
      });
    }
  }
}

bool Checker::may_be_of_an_overruled_record(Peer& holder, const storage::Posting& posting) const {
  const dht::RouteRow* route = holder.node->dht().directory().routes().find(posting.id.image);
  return written_in_a_fork_.contains(posting.id.image) && route != nullptr &&
         posting.version < dht::dawn_of(dht::era_of(route->epoch));
}

void Checker::posting_lies_as_filed(Peer& holder, index::Word word, const storage::Posting& posting,
                                    const index::Filing& filing) {
  const auto [image, ordinal] = posting.id;
  if (holder.node->index().vocabulary().word_for(posting.value->code, image, filing.word_of(ordinal)) != word) {
    report("clean-up", fmt::format("holder {} of word {} has posting {} of image {}, which a removal would miss",
                                   holder.name(), text_of(word), ordinal, text_of(image)));
  }
}

void Checker::holders_agree_on_images(Moment now) {
  for (const Image& image : images_) {
    const std::vector<Peer*> holders = cluster_.holders_of(image.picture.id.key);
    const size_t listing = std::ranges::count_if(holders, [&](Peer* holder) {
      return search::StoredRecord::read(holder->node->store(), image.picture.id).has_live_listing();
    });
    if (listing != 0 && listing != holders.size()) {
      report("recovery", image, {.began = now, .ended = now},
             fmt::format("it is live at {} of its {} holders", listing, holders.size()));
    }
  }
}

void Checker::one_scan_remains(Moment now) {
  for (const Image& image : images_) {
    if (image.scans.empty() || image.scans.front() != &image) {
      continue;
    }
    const size_t live = std::ranges::count_if(image.scans, [&](const Image* scan) {
      const search::ImageId id = scan->picture.id;
      return std::ranges::any_of(cluster_.holders_of(id.key), [&](Peer* holder) {
        return search::StoredRecord::read(holder->node->store(), id).has_live_listing();
      });
    });
    if (live > 1 || (live == 0 && image.history.any_acknowledged())) {
      report("replacement", image, {.began = now, .ended = now}, fmt::format("{} of its name's scans are live", live));
    }
  }
}

void Checker::published_image_is_top(const Image& image, Span read, const search::SearchAnswer& answer,
                                     bool identical) {
  const bool excused = identical ? answer.unverified > 0 : answer.partial();
  if (excused || image.history.of_image(read) != Expected::present) {
    return;
  }
  if (answer.results.empty() || answer.results.front().record.id != image.picture.id ||
      (answer.results.front().match == search::Match::identical) != identical) {
    report("promise 2", image, read,
           fmt::format("a search for {} has {} results, and not the image first", identical ? "it" : "a copy",
                       answer.results.size()));
  }
}

void Checker::published_image_has_record(const Image& image, Span read, const search::Record* record) {
  if (image.history.of_image(read) == Expected::present &&
      (record == nullptr || record->body.codes != image.picture.codes)) {
    report("promise 2", image, read, "its record is missing or wrong");
  }
}

void Checker::listings_are_current(const search::Record& record, Span read) {
  const auto image = std::ranges::find(images_, record.id, [](const Image& known) { return known.picture.id; });
  if (image == images_.end() || !record.live()) {
    report("promise 3", fmt::format("image {} was returned, and is unknown or has no listing", record.id.text()));
    return;
  }
  std::vector<ListingId> shown;
  for (const search::Listing& listing : record.listings) {
    const auto publisher = static_cast<size_t>(std::ranges::find(publishers_, listing.publisher) - publishers_.begin());
    shown.push_back({.publisher = publisher, .name = listing.label.name});
    if (image->history.of_listing(shown.back(), read) == Expected::absent) {
      report("promise 3", *image, read,
             fmt::format("removed listing {}/{} was returned", publisher, shown.back().name));
    }
  }
  for (const ListingId& listing : image->history.listings()) {
    if (image->history.of_listing(listing, read) == Expected::present && std::ranges::count(shown, listing) == 0) {
      report("promise 2", *image, read, fmt::format("listing {}/{} is missing", listing.publisher, listing.name));
    }
  }
}

void Checker::catalogue_is_current(size_t publisher, const std::vector<search::CatalogueItem>& items, Moment now) {
  const Span read{.began = now, .ended = now};
  for (const Image& image : images_) {
    for (const ListingId& listing : image.history.listings()) {
      const bool shown = std::ranges::any_of(items, [&](const search::CatalogueItem& item) {
        return item.id == image.picture.id && item.label.name == listing.name;
      });
      if (listing.publisher == publisher &&
          image.history.of_listing(listing, read) == (shown ? Expected::absent : Expected::present)) {
        report("catalogue", image, read,
               fmt::format("{}/{} is {}", publisher, listing.name, shown ? "still there" : "missing"));
      }
    }
  }
}

void Checker::edits_are_kept(size_t publisher, const std::vector<search::CatalogueItem>& items, Moment now) {
  for (const Image& image : images_) {
    const auto has_edit = [&](const search::CatalogueItem& item) {
      return item.label.name == image.story_listing->name && item.label.title == image.edited_title;
    };
    if (image.edited_title && image.story_listing->publisher == publisher && std::ranges::none_of(items, has_edit)) {
      std::string titles;
      for (const search::CatalogueItem& item : items) {
        titles += item.label.name == image.story_listing->name ? fmt::format(" '{}'", item.label.title) : "";
      }
      report("edit", image, {.began = now, .ended = now},
             fmt::format("it is lost, and the name has the titles{}", titles));
    }
  }
}

void Checker::edit_needs_a_listing(const Image& image, Span edit, bool found) {
  if (image.history.of_listing(image.story_listing.value(), edit) == (found ? Expected::absent : Expected::present)) {
    report("edit", image, edit, found ? "a removed listing was edited" : "a saved listing was not found");
  }
}

void Checker::failure_is_busy(const search::Failure& failure) {
  if (failure.kind != search::Failure::Kind::busy) {
    report("promise 4", fmt::format("a good request failed with other than busy: {}", failure.message));
  }
}

void Checker::words_add_up(const search::SearchAnswer& answer, size_t descriptors) {
  if (answer.words.total() != descriptors || answer.words.answered == 0) {
    report("promise 4", fmt::format("{} answered, {} pruned and {} failed words for {} descriptors",
                                    answer.words.answered, answer.words.pruned, answer.words.failed, descriptors));
  }
}

void Checker::answered_lookup_has_posting(const Image& image, size_t ordinal, Span read,
                                          const storage::Nearest& answer) {
  const auto is_posting = [&](const storage::Hit& hit) {
    return hit.image == image.picture.id.key && hit.distance == 0;
  };
  if (image.history.of_image(read) == Expected::present && std::ranges::none_of(answer.hits(), is_posting)) {
    report("promise 4", image, read, fmt::format("a lookup was answered without posting {}", ordinal));
  }
}

}  // namespace mosaic::simulator
