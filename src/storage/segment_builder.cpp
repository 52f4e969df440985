#include "storage/segment_builder.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

// Beyond this, scanning a segment's few twigs costs more than fetching twice as many of its leaves.
constexpr uint64_t kMaxPostingsPerTwig = 96;

uint64_t image_count_of(const MergePlan& plan) {
  uint64_t images = 0;
  for (const MergePlan::Input& input : plan.inputs) {
    images += input.run->image_count();
  }
  return images;
}

uint64_t row_count_of(const MergePlan& plan, RowKind kind) {
  uint64_t rows = 0;
  for (const MergePlan::Input& input : plan.inputs) {
    rows += input.run->row_count(kind) - input.superseded.count(kind);
  }
  return rows;
}

Grain grain_of(const MergePlan& plan) {
  const uint64_t postings = row_count_of(plan, RowKind::posting);
  return postings > kMaxPostingsPerTwig * plan.tree->cell_count(Grain::twigs) ? Grain::leaves : Grain::twigs;
}

}  // namespace

uint64_t MergePlan::expected_bytes() const {
  uint64_t bytes = Segment::overhead_bytes(tree->cell_count(grain_of(*this)), image_count_of(*this));
  for (const RowKind kind : kRowKinds) {
    const uint64_t rows = row_count_of(*this, kind);
    bytes += (rows * kStoredRowBytes[kind]) + RowSums::most_bytes(rows);
  }
  return bytes;
}

bool MergePlan::has_damaged_input() const {
  return std::ranges::any_of(inputs, [](const Input& input) { return input.run->damaged(); });
}

SegmentBuilder::SegmentBuilder(const MergePlan& plan, FileNumber file)
    : plan_(plan),
      file_(file),
      grain_(grain_of(plan)),
      cells_(*plan.tree, grain_),
      filter_((image_count_of(plan) / FilterBlock::kImages) + 1),
      others_(plan.others.size()) {
  for (const MergePlan::Input& planned : plan.inputs) {
    const Run& run = *planned.run;
    run.read_ahead();
    Input& input = inputs_.emplace_back();
    input.order = run.order(nullptr);
    for (const Place place : run.overriding_rows()) {
      input.overriding.insert(place);
    }
    cells_.add_input(run, planned.has_cells);
  }
  start_rows(RowKind::posting);
}

void SegmentBuilder::step(std::string& out, size_t step_bytes) {
  if (plan_.has_damaged_input()) {
    phase_ = Phase::done;
  }
  switch (phase_) {
    case Phase::postings:
      write_postings(out, step_bytes);
      break;
    case Phase::tombstones:
      write_tombstones(out, step_bytes);
      break;
    case Phase::cells:
      cells_.step(out);
      if (cells_.done()) {
        write_end(out);
      }
      break;
    case Phase::done:
      break;
  }
}

void SegmentBuilder::start_rows(RowKind kind) {
  std::vector<RowCursor::Source> sources;
  sources.reserve(inputs_.size());
  for (size_t i = 0; i < inputs_.size(); ++i) {
    sources.push_back({plan_.inputs[i].run.get(), &plan_.inputs[i].superseded, inputs_[i].order.get()});
  }
  cursor_.emplace(std::move(sources), std::span(&kind, 1), IdBound{0});
  sums_[kind] = RowSums::Writer(row_count_of(plan_, kind));
}

bool SegmentBuilder::cursor_row_overrides() {
  if (!inputs_[cursor_->source()].overriding.contains(cursor_->place())) {
    return false;
  }
  bool overrides = false;
  for (size_t i = 0; i < others_.size(); ++i) {
    const Segment& other = *plan_.others[i];
    const std::optional<Place> place = other.find(cursor_->row().id());
    if (place) {
      const Row& row = other.unchecked_row(*place);
      others_[i].hidden.push_back(HiddenRow::of(row, *place, plan_.word));
      others_[i].has_higher_version |= row.version > cursor_->row().version;
    }
    overrides = overrides || place || other.damaged();
  }
  return overrides;
}

void SegmentBuilder::note_cursor_row(Place new_place, bool overrides) {
  if (overrides) {
    overriding_.push_back(new_place);
  }
  const dht::Key image = cursor_->row().image;
  sums_[new_place.kind()].add(image, cursor_->row().hash(plan_.word));
  if (std::exchange(last_image_, image) != image) {
    ++trailer_.image_count;
    const uint64_t hash = HashedImage(image).hash;
    FilterBlock& block = filter_[FilterBlock::block_of(hash, filter_.size())];
    for (size_t word = 0; word < block.words.size(); ++word) {
      block.words[word] |= FilterBlock::bit_of(hash, word);
    }
  }
}

void SegmentBuilder::write_postings(std::string& out, size_t step_bytes) {
  for (const size_t end = out.size() + step_bytes; !cursor_->done() && out.size() < end; cursor_->advance()) {
    const auto& row = static_cast<const PostingRow&>(cursor_->row());
    cells_.place(cursor_->source(), cursor_->place().index(), trailer_.posting_count);
    note_cursor_row({RowKind::posting, trailer_.posting_count++}, cursor_row_overrides());
    append(out, row);
  }
  if (cursor_->done()) {
    start_rows(RowKind::tombstone);
    phase_ = Phase::tombstones;
  }
}

void SegmentBuilder::write_tombstones(std::string& out, size_t step_bytes) {
  for (size_t read = 0; !cursor_->done() && read < step_bytes; read += sizeof(TombstoneRow), cursor_->advance()) {
    const auto& row = static_cast<const TombstoneRow&>(cursor_->row());
    const uint32_t stored_at = row.stored_at;
    const bool overrides = cursor_row_overrides();
    const bool expired = plan_.expiry.has_passed_for(stored_at);
    if (overrides || !expired) {
      note_cursor_row({RowKind::tombstone, trailer_.tombstone_count++}, overrides);
      // One that outlives its time gets another lifetime, or its segment would be due for rewriting at once.
      trailer_.last_tombstone_at =
          std::max(uint32_t{trailer_.last_tombstone_at}, expired ? plan_.expiry.now : stored_at);
      append(out, row);
    }
  }
  if (cursor_->done()) {
    out.append(trailer_.tombstone_count * sizeof(TombstoneRow) % kSegmentAlignment, '\0');
    phase_ = Phase::cells;
  }
}

void SegmentBuilder::write_settled(std::string& out, SumsTrailer& sums) {
  std::vector<SettledSegment> settled;
  for (size_t i = 0; i < others_.size(); ++i) {
    const Segment& other = *plan_.others[i];
    const std::span<const HiddenRow> hidden = others_[i].hidden;
    const bool may_overlap = !overriding_.empty() || other.has_overriding_rows();
    if (plan_.settles && may_overlap && !other.damaged() && !others_[i].has_higher_version) {
      settled.push_back({other.file().number, static_cast<uint32_t>(other.end()), static_cast<uint32_t>(hidden.size()),
                         array_checksum(hidden)});
      sums.hidden_count += hidden.size();
      out.append(bytes_of_all(hidden));
    }
  }
  sums.settled_count = static_cast<uint32_t>(settled.size());
  sums.settled_checksum = array_checksum<SettledSegment>(settled);
  out.append(bytes_of_all<SettledSegment>(settled));
}

void SegmentBuilder::write_end(std::string& out) {
  for (FilterBlock& block : filter_) {
    block.checksum = block.expected_checksum();
  }
  const std::string_view overriding = bytes_of_all<Place>(overriding_);
  out.append(bytes_of_all(cells_.table())).append(bytes_of_all<FilterBlock>(filter_)).append(overriding);
  SumsTrailer sums;
  write_settled(out, sums);
  sums.postings = sums_[RowKind::posting].finish(out);
  sums.tombstones = sums_[RowKind::tombstone].finish(out);

  trailer_.word = plan_.word;
  trailer_.tree_file = plan_.tree->file_number();
  trailer_.grain = static_cast<uint32_t>(grain_);
  trailer_.cell_count = static_cast<uint32_t>(cells_.table().size() - 1);
  trailer_.filter_blocks = static_cast<uint32_t>(filter_.size());
  trailer_.overriding_count = static_cast<uint32_t>(overriding_.size());
  trailer_.overriding_checksum = array_checksum<Place>(overriding_);
  append(out, sums);
  append(out, trailer_);
  seal(out, out.size() - sizeof sums - sizeof trailer_, file_);
  phase_ = Phase::done;
}

}  // namespace mosaic::storage
