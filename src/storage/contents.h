// What the store holds, as it stands in memory. It knows nothing of the log.
#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <string>

#include "runtime/lender.h"
#include "storage/manifest.h"
#include "storage/posting_list.h"
#include "storage/value_table.h"

namespace mosaic::storage {

// One segment for each plan, all in one file.
struct WrittenSegments {
  std::shared_ptr<const std::vector<MergePlan>> plans;
  std::shared_ptr<const StoredFile> file;
  std::vector<uint64_t> ends;
};

class Contents {
 public:
  using Notes = std::map<std::string, std::string, std::less<>>;
  using Lists = std::map<dht::Key, PostingList>;

  // `on_loss` hears of each key that loses entries to damage.
  Contents(Clock& clock, StoreFiles& files, const StoreOptions& options, const std::function<void(dht::Key)>& on_loss);

  // Returns how many of the manifest's segments and files were missing or damaged.
  size_t load(const Manifest& manifest);
  Manifest describe(FileNumber first_log) const;

  // Whether the entry won, and so has to be saved. `now` is `running_seconds`.
  bool merge(const dht::Entry& entry, uint32_t now);
  // Call it after a batch of merges, to spare the next lookups that work.
  void fill_cells();
  void drop(dht::Range range);
  void put_note(std::string_view name, std::string_view value);
  void clear_notes() { notes_.clear(); }

  void scan(dht::Key key, std::string_view name, dht::Key last, const dht::Store::Visitor& visit);
  void scan_lists(const dht::Stretch& stretch, RowChoice choice, const dht::Store::Visitor& visit);
  // Null if the word has none.
  PostingList* list(dht::Key word);
  // Call it after reading a list. Salvages and reports the runs found damaged, and says whether there were any.
  bool settle_damage(PostingList& list);
  // Puts each written segment in place of its plan's inputs, unless the list has been dropped. False if a list has
  // lost an input, or a segment cannot be read: then that list stays as it was.
  Task<bool> install(WrittenSegments written);

  // Visits the lists from key `first` round to just before it, until the visitor returns false. It lets other work in
  // now and then, since there can be thousands, so the store may change between two visits.
  Task<> visit_lists(std::function<bool(PostingList&)> visit, dht::Key first = {});

  // Spare cores read the lists through a loan. Hold a recall to change a list that you got from here.
  Lender<Lists>::Loan lend() const { return lender_.lend(); }
  Lender<Lists>::Recall recall() { return Lender<Lists>::Recall(lender_); }
  // How often postings have been dropped, or discarded for damage.
  uint64_t losses() const { return losses_; }

  Lists& lists() { return lists_; }
  const Lists& lists() const { return lists_; }
  auto lists_in(dht::Range range) const {
    return std::ranges::subrange(lists_.lower_bound(range.first), lists_.upper_bound(range.last()));
  }
  ValueTable& values() { return values_; }
  const ValueTable& values() const { return values_; }
  ScrubProgress& scrub() { return scrub_; }
  const Notes& notes() const { return notes_; }
  const std::shared_ptr<const CellTree>& untrained_tree() const { return untrained_tree_; }
  // What tombstones age by. It goes on from the newest one on disk, so a calendar that jumps expires none early.
  uint32_t running_seconds() const {
    return seconds_at_opening_ + static_cast<uint32_t>((clock_.now() - opened_at_) / 1s);
  }
  Expiry expiry() const { return {tombstone_seconds_, running_seconds()}; }

 private:
  bool install(const MergePlan& plan, const std::shared_ptr<const StoredFile>& file, uint64_t end);
  bool has_ended(dht::Key word) const { return values_.version_of(word, kEndingName) == dht::Version::final; }

  bool scan_postings(PostingList& list, IdSpan span, RowChoice choice, const dht::Store::Visitor& visit);

  Clock& clock_;
  Time opened_at_ = clock_.now();
  uint32_t seconds_at_opening_ = 0;
  uint32_t tombstone_seconds_;
  StoreFiles& files_;
  std::function<void(dht::Key)> on_loss_;
  std::shared_ptr<const CellTree> untrained_tree_ = CellTree::untrained();
  Lists lists_;
  Lender<Lists> lender_{lists_};
  uint64_t losses_ = 0;
  std::vector<dht::Key> wanting_cells_;
  ValueTable values_;
  Notes notes_;
  ScrubProgress scrub_;
};

}  // namespace mosaic::storage
