#include "index/store/segment_builder.h"

#include <algorithm>
#include <cstring>
#include <limits>

namespace mosaic::index {
namespace {

constexpr Cell kLeftOut = std::numeric_limits<Cell>::max();
// Cells are filled in passes over all postings, each for as many cells as hold this many.
constexpr uint32_t kPostingsPerPass = 96 * 1024;
// A pass picks its postings from this many at a time, and fetches their rows together.
constexpr uint32_t kPickBlock = 512;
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

const vision::Code& code_of(const Row& row) { return static_cast<const PostingRow&>(row).value.code; }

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
      cell_table_(plan.tree->cell_count(grain_) + 1),
      filter_((image_count_of(plan) / FilterBlock::kImages) + 1) {
  for (const MergePlan::Input& planned : plan.inputs) {
    const Run& run = *planned.run;
    Input& input = inputs_.emplace_back();
    input.order = run.order(nullptr);
    for (const Place place : run.overriding_rows()) {
      input.overriding.insert(place);
    }
    const uint32_t postings = run.row_count(RowKind::posting);
    input.cells = run.tree() == plan.tree ? run.cells_of_rows() : std::vector<Cell>(postings, kLeftOut);
    input.new_indexes.resize(postings);
    planned.superseded.for_each_not_in({}, [&](Place place) {
      if (place.kind() == RowKind::posting) {
        input.cells[place.index()] = kLeftOut;
      }
    });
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
      write_cells(out);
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

Cell SegmentBuilder::new_cell(const Run& run, Cell old_cell, const vision::Code& code) const {
  const CellTree& tree = *plan_.tree;
  const bool known = old_cell != kLeftOut;
  if (known && run.grain() == grain_) {
    return old_cell;
  }
  const Cell twig = known ? tree.twig_of(old_cell, run.grain()) : tree.twig_of(code);
  return grain_ == Grain::twigs ? twig : tree.leaf_of(code, twig);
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
    const uint64_t hash = FilterBlock::hash_of(image);
    FilterBlock& block = filter_[FilterBlock::block_of(hash, filter_.size())];
    for (size_t word = 0; word < block.words.size(); ++word) {
      block.words[word] |= FilterBlock::bit_of(hash, word);
    }
  }
}

void SegmentBuilder::write_postings(std::string& out, size_t step_bytes) {
  for (const size_t end = out.size() + step_bytes; !cursor_->done() && out.size() < end; cursor_->advance()) {
    const auto& row = static_cast<const PostingRow&>(cursor_->row());
    Input& input = inputs_[cursor_->source()];
    const uint32_t index = cursor_->place().index();
    input.cells[index] = new_cell(*plan_.inputs[cursor_->source()].run, input.cells[index], row.value.code);
    ++cell_table_[input.cells[index] + 1].first;
    input.new_indexes[index] = trailer_.posting_count;
    note_cursor_row({RowKind::posting, trailer_.posting_count++}, cursor_row_overrides());
    append(out, row);
  }
  if (cursor_->done()) {
    for (size_t cell = 1; cell < cell_table_.size(); ++cell) {
      cell_table_[cell].first += cell_table_[cell - 1].first;
    }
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

void SegmentBuilder::write_cells(std::string& out) {
  const size_t first_cell = next_cell_;
  const uint32_t first_posting = cell_table_[first_cell].first;
  do {
    ++next_cell_;
  } while (next_cell_ + 1 < cell_table_.size() &&
           cell_table_[next_cell_ + 1].first - first_posting <= kPostingsPerPass);

  const size_t start = out.size();
  out.resize(start + (size_t{cell_table_[next_cell_].first - first_posting} * kCellBytesPerPosting));
  const auto signatures_of = [&](size_t cell) {
    return reinterpret_cast<Signature*>(out.data() + start +
                                        (size_t{cell_table_[cell].first - first_posting} * kCellBytesPerPosting));
  };
  const auto size_of = [&](size_t cell) { return cell_table_[cell + 1].first - cell_table_[cell].first; };
  const auto sign = signature_kernels().sign;
  std::vector<uint32_t> filled(next_cell_ - first_cell);

  for (size_t source = 0; source < inputs_.size(); ++source) {
    const Input& input = inputs_[source];
    const Run& run = *plan_.inputs[source].run;
    for (uint32_t block = 0; block < input.cells.size(); block += kPickBlock) {
      std::array<uint32_t, kPickBlock> picked;
      size_t count = 0;
      for (uint32_t index = block; index < std::min<size_t>(block + kPickBlock, input.cells.size()); ++index) {
        picked[count] = index;
        count += input.cells[index] - first_cell < filled.size() ? 1 : 0;
      }
      for (const uint32_t index : std::span(picked).first(count)) {
        run.prefetch_row({RowKind::posting, index});
      }
      for (const uint32_t index : std::span(picked).first(count)) {
        const Cell cell = input.cells[index];
        const uint32_t slot = filled[cell - first_cell]++;
        Signature* signatures = signatures_of(cell);
        signatures[slot] = sign(code_of(run.unchecked_row({RowKind::posting, index})),
                                plan_.tree->centre(plan_.tree->twig_of(cell, grain_)));
        std::memcpy(reinterpret_cast<char*>(signatures + size_of(cell)) + (slot * sizeof(uint32_t)),
                    &input.new_indexes[index], sizeof(uint32_t));
      }
    }
  }

  for (size_t cell = first_cell; cell < next_cell_; ++cell) {
    cell_table_[cell].checksum = cell_checksum(cell_table_[cell].first, cell_table_[cell + 1].first,
                                               signature_sum(signatures_of(cell), size_of(cell)));
  }
  if (next_cell_ + 1 == cell_table_.size()) {
    write_end(out);
  }
}

void SegmentBuilder::write_end(std::string& out) {
  for (FilterBlock& block : filter_) {
    block.checksum = block.expected_checksum();
  }
  const std::string_view overriding = bytes_of_all<Place>(overriding_);
  out.append(bytes_of_all<CellTableEntry>(cell_table_)).append(bytes_of_all<FilterBlock>(filter_)).append(overriding);

  trailer_.word = plan_.word;
  trailer_.tree_file = plan_.tree->file_number();
  trailer_.grain = static_cast<uint32_t>(grain_);
  trailer_.cell_count = static_cast<uint32_t>(cell_table_.size() - 1);
  trailer_.filter_blocks = static_cast<uint32_t>(filter_.size());
  trailer_.overriding_count = static_cast<uint32_t>(overriding_.size());
  trailer_.overriding_checksum = static_cast<uint32_t>(hash64(overriding));
  append(out, trailer_);
  seal(out, out.size() - sizeof trailer_, file_);
  phase_ = Phase::done;
}

}  // namespace mosaic::index
