#include "storage/contents.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

// A fraction of a millisecond's work.
constexpr size_t kListsAtOnce = 64;

}  // namespace

Contents::Contents(Clock& clock, StoreFiles& files, const StoreOptions& options,
                   const std::function<void(dht::Key)>& on_loss)
    : clock_(clock),
      tombstone_seconds_(options.tombstone_seconds()),
      files_(files),
      on_loss_(on_loss),
      values_(files, options.log_file_bytes, on_loss) {}

size_t Contents::load(const Manifest& manifest) {
  scrub_ = manifest.scrub;
  size_t unreadable = values_.load(manifest);
  std::map<FileNumber, std::shared_ptr<const CellTree>> trees{{0, untrained_tree_}};
  const auto find_tree = [&](FileNumber number) {
    const auto [tree, is_new] = trees.try_emplace(number);
    if (is_new) {
      files_.avoid_number(number);
      tree->second = CellTree::load(files_.open(number, FileKind::cells));
      unreadable += tree->second ? 0 : 1;
    }
    return tree->second;
  };
  for (const Manifest::SegmentPlace place : manifest.segments) {
    std::shared_ptr<Segment> segment = Segment::open(files_.open(place.file, FileKind::postings), place.end, find_tree);
    if (!segment) {
      ++unreadable;
    } else if (const dht::Key word = segment->word(); !has_ended(word)) {
      seconds_at_opening_ = std::max(seconds_at_opening_, segment->last_tombstone_at());
      lists_.try_emplace(word, word, untrained_tree_).first->second.add_segment(std::move(segment));
    }
  }
  for (auto& [word, list] : lists_) {
    list.settle_overrides();
    settle_damage(list);
  }
  return unreadable;
}

Manifest Contents::describe(FileNumber first_log) const {
  Manifest manifest{.first_log = first_log, .scrub = scrub_};
  const auto add = [&](const auto& segment) {
    manifest.segments.push_back({segment->file().number, static_cast<uint32_t>(segment->end())});
  };
  for (const auto& [word, list] : lists_) {
    std::ranges::for_each(list.segments(), add);
    std::ranges::for_each(list.salvaged_segments(), add);
  }
  values_.describe(manifest);
  return manifest;
}

bool Contents::merge(const dht::Entry& entry, uint32_t now) {
  const auto recalled = recall();
  if (!entry.name.starts_with(kPostingKind)) {
    if (entry.name == kEndingName && entry.version == dht::Version::final) {
      lists_.erase(entry.key);
    }
    return values_.merge(entry);
  }
  const std::optional<Posting> posting = Posting::parse(entry);
  PostingList* existing = list(entry.key);
  if (!posting || (existing == nullptr && has_ended(entry.key))) {
    return false;
  }
  PostingList& list =
      existing != nullptr ? *existing : lists_.try_emplace(entry.key, entry.key, untrained_tree_).first->second;
  const bool wanted_cells = list.wants_cells();
  const bool won = list.merge(*posting, now);
  if (!wanted_cells && list.wants_cells()) {
    wanting_cells_.push_back(entry.key);
  }
  settle_damage(list);
  return won;
}

void Contents::fill_cells() {
  const auto recalled = recall();
  for (const dht::Key word : wanting_cells_) {
    if (PostingList* wanting = list(word)) {
      wanting->fill_cells();
    }
  }
  wanting_cells_.clear();
}

void Contents::drop(dht::Range range) {
  const auto recalled = recall();
  ++losses_;
  lists_.erase(lists_.lower_bound(range.first), lists_.upper_bound(range.last()));
  values_.drop(range);
}

void Contents::put_note(std::string_view name, std::string_view value) {
  if (value.empty()) {
    notes_.erase(std::string(name));
  } else {
    notes_.insert_or_assign(std::string(name), std::string(value));
  }
}

void Contents::scan(dht::Key key, std::string_view name, dht::Key last, const dht::Store::Visitor& visit) {
  ValueTable::Walk values(values_, key, name);
  for (auto listed = lists_.lower_bound(key); listed != lists_.end() && listed->first <= last; ++listed) {
    const dht::Key word = listed->first;
    if (!values.visit_before({word, {&kPostingKind, 1}}, visit) ||
        !scan_postings(listed->second, {.from = bound_at(key, name, word)}, {}, visit)) {
      return;
    }
  }
  values.visit_before({last, dht::Position::after(last).name}, visit);
}

void Contents::scan_lists(const dht::Stretch& stretch, RowChoice choice, const dht::Store::Visitor& visit) {
  auto listed = lists_.lower_bound(stretch.from.key);
  while (listed != lists_.end() && listed->first <= stretch.until.key &&
         scan_postings(listed->second, ids_in(stretch, listed->first), choice, visit)) {
    ++listed;
  }
}

bool Contents::scan_postings(PostingList& list, IdSpan span, RowChoice choice, const dht::Store::Visitor& visit) {
  const Expiry expired = expiry();
  bool stopped = false;
  const auto visit_row = [&](const Row& row, RowKind kind) {
    span.from = bound_of(row.id()) + 1;
    if (span.from <= span.until && !(kind == RowKind::tombstone && choice.is_partial() &&
                                     expired.has_passed_for(static_cast<const TombstoneRow&>(row).stored_at))) {
      const bool live = kind == RowKind::posting;
      const std::string_view value = live ? bytes_of(static_cast<const PostingRow&>(row).value) : std::string_view();
      stopped = !visit({list.word(), PostingName(row.id()).view(), row.version, value});
    }
    return !stopped && span.from < span.until;
  };
  // After damage, the scan goes on in the remaining runs.
  while (!stopped && span.from < span.until && !list.scan(span.from, choice, visit_row)) {
    settle_damage(list);
  }
  settle_damage(list);
  return !stopped;
}

PostingList* Contents::list(dht::Key word) {
  const auto found = lists_.find(word);
  return found != lists_.end() ? &found->second : nullptr;
}

bool Contents::settle_damage(PostingList& list) {
  if (!list.has_damage()) {
    return false;
  }
  const auto recalled = recall();
  ++losses_;
  list.salvage_damaged_runs();
  on_loss_(list.word());
  return true;
}

Task<> Contents::visit_lists(std::function<bool(PostingList&)> visit, dht::Key first) {
  // Counted from `first`, round the ring.
  const auto offset_of = [first](dht::Key key) { return static_cast<uint64_t>(key) - static_cast<uint64_t>(first); };
  dht::Key next = first;
  for (size_t visited = 1; !lists_.empty(); ++visited) {
    const auto found = lists_.lower_bound(next);
    auto& [word, list] = found != lists_.end() ? *found : *lists_.begin();
    if (offset_of(word) < offset_of(next) || !visit(list)) {
      break;
    }
    next = dht::Key{static_cast<uint64_t>(word) + 1};
    if (next == first) {
      break;
    }
    if (visited % kListsAtOnce == 0) {
      co_await Sleep(clock_, Duration::zero());
    }
  }
}

Task<bool> Contents::install(WrittenSegments written) {
  bool complete = true;
  for (size_t i = 0; i < written.ends.size(); ++i) {
    complete = install((*written.plans)[i], written.file, written.ends[i]) && complete;
    if ((i + 1) % kListsAtOnce == 0) {
      co_await Sleep(clock_, Duration::zero());
    }
  }
  co_return complete;
}

bool Contents::install(const MergePlan& plan, const std::shared_ptr<const StoredFile>& file, uint64_t end) {
  const auto recalled = recall();
  PostingList* target = list(plan.word);
  if (target == nullptr || !target->holds_any_input(plan)) {
    return true;
  }
  std::shared_ptr<Segment> merged = Segment::open(file, end, [&](FileNumber /*number*/) { return plan.tree; });
  const bool installed = merged && target->install(plan, std::move(merged));
  settle_damage(*target);
  if (target->runs().empty()) {
    lists_.erase(plan.word);
  }
  return installed;
}

}  // namespace mosaic::storage
