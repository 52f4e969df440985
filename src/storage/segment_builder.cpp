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

Grain grain_of(const MergePlan& plan) {
  uint64_t postings = 0;
  for (const MergePlan::Input& input : plan.inputs) {
    postings += input.run->row_count(RowKind::posting) - input.superseded.count(RowKind::posting);
  }
  return postings > kMaxPostingsPerTwig * plan.tree->cell_count(Grain::twigs) ? Grain::leaves : Grain::twigs;
}

}  // namespace

uint64_t MergePlan::expected_bytes() const {
  uint64_t bytes = Segment::overhead_bytes(tree->cell_count(grain_of(*this)), image_count_of(*this));
  for (const Input& input : inputs) {
    for (const RowKind kind : kRowKinds) {
      bytes += (input.run->row_count(kind) - input.superseded.count(kind)) * kStoredRowBytes[kind];
    }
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
      filter_((image_count_of(plan) / FilterBlock::kImages) + 1) {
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
  cursor_.emplace(std::move(sources), std::span(&kind, 1), PostingId{});
}

bool SegmentBuilder::cursor_row_overrides() const {
  return inputs_[cursor_->source()].overriding.contains(cursor_->place()) &&
         std::ranges::any_of(plan_.others, [id = cursor_->row().id()](const std::shared_ptr<const Run>& other) {
           return other->find(id) || other->damaged();
         });
}

void SegmentBuilder::note_cursor_row(Place new_place, bool overrides) {
  if (overrides) {
    overriding_.push_back(new_place);
  }
  const dht::Key image = cursor_->row().image;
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
    const bool expired = uint64_t{stored_at} + plan_.tombstone_seconds <= plan_.now;
    if (overrides || !expired) {
      note_cursor_row({RowKind::tombstone, trailer_.tombstone_count++}, overrides);
      // One that outlives its time gets another lifetime, or its segment would be due for rewriting at once.
      trailer_.last_tombstone_at = std::max(uint32_t{trailer_.last_tombstone_at}, expired ? plan_.now : stored_at);
      append(out, row);
    }
  }
  if (cursor_->done()) {
    out.append(trailer_.tombstone_count * sizeof(TombstoneRow) % kSegmentAlignment, '\0');
    phase_ = Phase::cells;
  }
}

void SegmentBuilder::write_end(std::string& out) {
  for (FilterBlock& block : filter_) {
    block.checksum = block.expected_checksum();
  }
  const std::string_view overriding = bytes_of_all<Place>(overriding_);
  out.append(bytes_of_all(cells_.table())).append(bytes_of_all<FilterBlock>(filter_)).append(overriding);

  trailer_.word = plan_.word;
  trailer_.tree_file = plan_.tree->file_number();
  trailer_.grain = static_cast<uint32_t>(grain_);
  trailer_.cell_count = static_cast<uint32_t>(cells_.table().size() - 1);
  trailer_.filter_blocks = static_cast<uint32_t>(filter_.size());
  trailer_.overriding_count = static_cast<uint32_t>(overriding_.size());
  trailer_.overriding_checksum = static_cast<uint32_t>(hash64(overriding));
  append(out, trailer_);
  seal(out, out.size() - sizeof trailer_, file_);
  phase_ = Phase::done;
}

}  // namespace mosaic::storage
