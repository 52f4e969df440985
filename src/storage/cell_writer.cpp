#include "storage/cell_writer.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstring>

namespace mosaic::storage {
namespace {

// New postings are picked in passes over all of them, each for as many twigs as get this many.
constexpr uint32_t kPostingsPerPass = 64 * 1024;
constexpr uint32_t kPickBlock = 512;
constexpr size_t kRowsAhead = 16;
constexpr size_t kStepBytes = size_t{64} * 1024;

}  // namespace

void CellWriter::add_input(const Run& run, bool has_cells) {
  const bool copy_cells = has_cells && run.tree().get() == &tree_ && tree_.has_same_twigs(run.grain(), grain_);
  const uint32_t postings = run.row_count(RowKind::posting);
  inputs_.push_back({.run = &run, .copy_cells = copy_cells, .new_indexes = std::vector(postings, kLeftOut)});
  inputs_.back().twigs.reserve(copy_cells ? 0 : postings);
}

void CellWriter::find_twigs(Input& input, uint32_t through) {
  while (input.twigs.size() <= through) {
    const size_t first = input.twigs.size();
    input.twigs.resize(std::min(first + Run::kCodesAtOnce, input.new_indexes.size()));
    input.run->find_twigs(tree_, grain_, static_cast<uint32_t>(first), std::span(input.twigs).subspan(first));
  }
}

void CellWriter::step(std::string& out) {
  for (const size_t end = out.size() + kStepBytes; !done() && out.size() < end; ++next_twig_) {
    if (next_twig_ == picked_end_) {
      pick_new_postings();
    }
    write_twig(out);
  }
}

void CellWriter::pick_new_postings() {
  std::vector<uint32_t> starts;
  uint32_t count = 0;
  do {
    starts.push_back(count);
    count += new_in_twig_[picked_end_++];
  } while (picked_end_ < twig_count() && count + new_in_twig_[picked_end_] <= kPostingsPerPass);
  picked_.resize(count);
  next_picked_ = 0;

  for (uint32_t number = 0; number < inputs_.size(); ++number) {
    const Input& input = inputs_[number];
    for (uint32_t block = 0; block < input.twigs.size(); block += kPickBlock) {
      std::array<uint32_t, kPickBlock> chosen;
      size_t chosen_count = 0;
      for (uint32_t index = block; index < std::min<size_t>(block + kPickBlock, input.twigs.size()); ++index) {
        chosen[chosen_count] = index;
        chosen_count += input.twigs[index] - next_twig_ < starts.size() ? 1 : 0;
      }
      for (const uint32_t index : std::span(chosen).first(chosen_count)) {
        if (input.new_indexes[index] != kLeftOut) {
          picked_[starts[input.twigs[index] - next_twig_]++] = {number, index};
        }
      }
    }
  }
}

void CellWriter::take_cell(Input& input, Cell cell, bool needs_leaves) {
  const Run& run = *input.run;
  const CellContents contents = run.cell(cell);
  run.check_cell(cell, signature_sum(contents.signatures, contents.count));
  for (uint32_t slot = 0; slot < contents.count; ++slot) {
    const uint32_t old_index = contents.row_indexes[slot];
    const uint32_t index =
        old_index < input.new_indexes.size() ? std::exchange(input.new_indexes[old_index], kListed) : kListed;
    if (index == kListed) {
      run.mark_damaged();
    } else if (index != kLeftOut) {
      signatures_.push_back(contents.signatures[slot]);
      indexes_.push_back(index);
      if (needs_leaves) {
        codes_.push_back(&run.unchecked_code(old_index));
      }
    }
  }
}

void CellWriter::take_new_postings() {
  const auto sign = signature_kernels().sign;
  const vision::Code& centre = tree_.centre(static_cast<Cell>(next_twig_));
  for (const size_t end = next_picked_ + new_in_twig_[next_twig_]; next_picked_ < end; ++next_picked_) {
    const Picked coming = picked_[std::min(next_picked_ + kRowsAhead, picked_.size() - 1)];
    inputs_[coming.input].run->prefetch_row({RowKind::posting, coming.old_index});
    const auto [input, old_index] = picked_[next_picked_];
    const vision::Code& code = inputs_[input].run->unchecked_code(old_index);
    signatures_.push_back(sign(code, centre));
    indexes_.push_back(inputs_[input].new_indexes[old_index]);
    codes_.push_back(&code);
  }
}

void CellWriter::write_twig(std::string& out) {
  const auto twig = static_cast<Cell>(next_twig_);
  signatures_.clear();
  indexes_.clear();
  cells_.clear();
  codes_.clear();
  // Leaves first, since those postings know their cells.
  for (const Grain grain : {Grain::leaves, Grain::twigs}) {
    for (Input& input : inputs_) {
      if (!input.copy_cells || input.run->grain() != grain) {
        continue;
      }
      for (Cell cell = tree_.first_cell(twig, grain); cell < tree_.first_cell(twig + 1, grain); ++cell) {
        take_cell(input, cell, grain == Grain::twigs && grain_ == Grain::leaves);
        if (grain == Grain::leaves) {
          cells_.resize(indexes_.size(), grain_ == Grain::leaves ? cell : twig);
        }
      }
    }
  }
  take_new_postings();
  cells_.resize(indexes_.size(), twig);
  if (grain_ == Grain::leaves) {
    tree_.leaves_of(codes_, twig, std::span(cells_).last(codes_.size()));
  }
  append_cells(out, tree_.first_cell(twig, grain_), tree_.first_cell(twig + 1, grain_));
}

void CellWriter::append_cells(std::string& out, Cell first, Cell end) {
  struct Target {
    uint32_t count = 0;
    char* signature = nullptr;
    char* index = nullptr;
  };
  boost::container::static_vector<Target, kMaxChildren> targets(end - first);
  for (const Cell cell : cells_) {
    ++targets[cell - first].count;
  }
  const size_t start = out.size();
  out.resize(start + (cells_.size() * kCellBytesPerPosting));
  char* next = out.data() + start;
  for (Target& target : targets) {
    target.signature = next;
    target.index = next + (target.count * sizeof(Signature));
    next += target.count * kCellBytesPerPosting;
  }
  for (size_t i = 0; i < cells_.size(); ++i) {
    Target& target = targets[cells_[i] - first];
    std::memcpy(std::exchange(target.signature, target.signature + sizeof(Signature)), &signatures_[i],
                sizeof(Signature));
    std::memcpy(std::exchange(target.index, target.index + sizeof(uint32_t)), &indexes_[i], sizeof(uint32_t));
  }
  for (const Target& target : targets) {
    const auto* signatures = reinterpret_cast<const Signature*>(target.signature) - target.count;
    const uint32_t before = table_.back().first;
    table_.back().checksum = cell_checksum(before, before + target.count, signature_sum(signatures, target.count));
    table_.push_back({.first = before + target.count});
  }
}

}  // namespace mosaic::storage
