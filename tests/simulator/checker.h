#pragma once

#include <deque>
#include <map>
#include <set>

#include "index/postings/filing.h"
#include "storage/lookup.h"
#include "tests/simulator/cluster.h"
#include "tests/simulator/history.h"
#include "tests/simulator/pictures.h"

namespace mosaic::simulator {

struct Image {
  Picture picture;
  History history;
  // If it is one of several scans that only ever replace each other under one name: all of them, itself included.
  std::vector<Image*> scans;
  // Only its story writes to it, under this name.
  std::optional<ListingId> story_listing;
  // The one whose listing it is published to replace, in a story.
  Image* predecessor = nullptr;
  // An acknowledged edit gave this title, and no later write gave another or removed the name.
  std::optional<std::string> edited_title;
};

// As these running peers store it. One that is damaged or being filled may have the record without its filing.
index::Filing stored_filing(const std::vector<Peer*>& peers, search::ImageId id);

// Holds answers and stores to the four promises of docs/guarantees.md, and keeps the first violation.
class Checker {
 public:
  Checker(simulated::World& world, Cluster& cluster, const std::deque<Image>& images);

  const search::PublisherId& publisher_id(size_t publisher) const { return publishers_.at(publisher); }
  const std::optional<std::string>& violation() const { return violation_; }
  void report(std::string_view rule, std::string_view what);
  void report(std::string_view rule, const Image& image, Span read, std::string_view what);

  // Promise 1, for a publish that began at `began` and is being acknowledged.
  void acknowledged_postings_have_three_copies(const Image& image, Span publish, Time began);
  // Whether no fault is in force, and every peer knows that enough machines are up to lose one.
  bool must_outlive_a_machine() const;
  void set_calm(bool calm) { is_calm_ = calm; }
  // Meanwhile two sides of a recovery may both be working, and copies are overruled. See Fork.
  void set_forked(bool forked);
  bool is_forked() const { return is_forked_; }
  // For an image's first publish, if that was so when it began and is so now.
  void acknowledged_postings_are_on_two_machines(const Image& image, Span publish);
  // Promise 1 in a settled network: a record's holders agree on its filing, each holder of a posting's word stores it,
  // and no retired word keeps a list. A read of this check may be the first to meet injected damage. That holder must
  // then stop answering for the word at once, and the result is false: let the network settle, and check again. No
  // holder is excused twice for one word.
  [[nodiscard]] bool holders_store_every_posting(Moment now);
  // Promise 2. A copy is found through the postings alone.
  void published_image_is_top(const Image& image, Span read, const search::SearchAnswer& answer, bool identical);
  void published_image_has_record(const Image& image, Span read, const search::Record* record);
  // Promise 3, and that no acknowledged listing is missing.
  void listings_are_current(const search::Record& record, Span read);
  // The same for a publisher's catalogue, in a settled network.
  void catalogue_is_current(size_t publisher, const std::vector<search::CatalogueItem>& items, Moment now);
  // In a settled network: some image of each edited name has the edit's title, whatever replaced or was given up.
  void edits_are_kept(size_t publisher, const std::vector<search::CatalogueItem>& items, Moment now);
  void edit_needs_a_listing(const Image& image, Span edit, bool found);
  // Promise 4.
  void failure_is_busy(const search::Failure& failure);
  void words_add_up(const search::SearchAnswer& answer, size_t descriptors);
  void answered_lookup_has_posting(const Image& image, size_t ordinal, Span read, const storage::Nearest& answer);

  // In a settled network. No promise covers this, but such postings would take room and crowd lookups for good.
  // It also looks for the descriptors and the thumbnail, at every peer, and for postings of other images that do not
  // lie as they are filed.
  void holders_keep_no_removed_posting(Moment now);
  // In a settled network, every write that was answered `busy` has been finished or is gone.
  void holders_agree_on_images(Moment now);
  // In a settled network, at most one of a name's scans is listed, and exactly one once any was acknowledged.
  void one_scan_remains(Moment now);
  uint64_t removed_postings_checked() const { return removed_postings_checked_; }

 private:
  // A holder's number, and a word.
  using Copy = std::pair<size_t, index::Word>;
  struct Inspection {
    const index::Vocabulary& vocabulary;
    std::map<index::Word, std::vector<Peer*>> holders;
    std::set<Copy> awaiting_repair;
  };

  // Nothing if every holder of the record awaits a repair.
  std::optional<index::Filing> agreed_filing(const Image& image, Span now, Inspection& inspection);
  void posting_lies_as_filed(Peer& holder, index::Word word, const storage::Posting& posting,
                             const index::Filing& filing);
  // Where a fork has retired a word by two plans, lookups follow both, so either may have it.
  index::Word word_of_posting(const Picture& picture, size_t ordinal, const index::Filing& filing,
                              const index::Vocabulary& vocabulary);
  void holders_store(const Image& image, const index::Filing& filing, Span now, Inspection& inspection);
  // Its record may have been overruled after its range's leftovers were swept. Such a posting only takes room.
  bool may_be_of_an_overruled_record(Peer& holder, const storage::Posting& posting) const;
  bool excuses_loss(Peer& holder, index::Word word, uint64_t damage_found_before);

  simulated::World& world_;
  Cluster& cluster_;
  const std::deque<Image>& images_;
  std::vector<search::PublisherId> publishers_;
  // Until a check of every posting is complete.
  std::set<Copy> excused_;
  uint64_t removed_postings_checked_ = 0;
  bool is_calm_ = false;
  bool is_forked_ = false;
  bool has_forked_ = false;
  std::map<dht::Key, size_t> writes_before_fork_;
  std::set<dht::Key> written_in_a_fork_;
  std::optional<std::string> violation_;
};

}  // namespace mosaic::simulator
