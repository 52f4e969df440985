#include "storage/segment.h"

namespace mosaic::storage {
namespace {

// Where each section starts, from the start of the segment.
struct Layout {
  explicit Layout(const SegmentTrailers& trailers)
      : Layout(trailers.main, trailers.sums.value_or(SumsTrailer{}), trailers.sealed_bytes()) {}
  Layout(const SegmentTrailer& trailer, const SumsTrailer& sums, size_t sealed_bytes)
      : tombstones(uint64_t{trailer.posting_count} * sizeof(PostingRow)),
        cells((tombstones + (uint64_t{trailer.tombstone_count} * sizeof(TombstoneRow)) + kSegmentAlignment - 1) /
              kSegmentAlignment * kSegmentAlignment),
        cell_table(cells + (uint64_t{trailer.posting_count} * kCellBytesPerPosting)),
        filter(cell_table + ((uint64_t{trailer.cell_count} + 1) * sizeof(CellTableEntry))),
        overriding(filter + (uint64_t{trailer.filter_blocks} * sizeof(FilterBlock))),
        hidden(overriding + (uint64_t{trailer.overriding_count} * sizeof(Place))),
        settled(hidden + (uint64_t{sums.hidden_count} * sizeof(HiddenRow))),
        posting_sums(settled + (uint64_t{sums.settled_count} * sizeof(SettledSegment))),
        tombstone_sums(posting_sums + (sums.postings.table_size() * sizeof(BucketEnd))),
        end(tombstone_sums + (sums.tombstones.table_size() * sizeof(BucketEnd)) + sealed_bytes) {}

  uint64_t tombstones;
  uint64_t cells;
  uint64_t cell_table;
  uint64_t filter;
  uint64_t overriding;
  uint64_t hidden;
  uint64_t settled;
  uint64_t posting_sums;
  uint64_t tombstone_sums;
  uint64_t end;
};

// Only the seal tells the formats apart, since a file's header may be damaged.
std::optional<SegmentTrailers> read_trailers(const StoredFile& file, uint64_t end) {
  for (SegmentTrailers trailers : {SegmentTrailers{.sums = SumsTrailer{}}, SegmentTrailers{}}) {
    const size_t size = trailers.sealed_bytes();
    const bool fits = size <= end && end <= file.body.size();
    if (const auto bytes = fits ? unseal(file.body.substr(end - size, size), file.number) : std::nullopt) {
      ByteReader reader(*bytes);
      if (trailers.sums) {
        trailers.sums = reader.read<SumsTrailer>();
      }
      trailers.main = reader.read<SegmentTrailer>();
      return trailers;
    }
  }
  return std::nullopt;
}

}  // namespace

std::shared_ptr<Segment> Segment::open(std::shared_ptr<const StoredFile> file, uint64_t end,
                                       const TreeFinder& find_tree) {
  const std::optional<SegmentTrailers> trailers = file ? read_trailers(*file, end) : std::nullopt;
  if (!trailers || Layout(*trailers).end > end) {
    return nullptr;
  }
  const SegmentTrailer& trailer = trailers->main;
  const std::shared_ptr<const CellTree> tree = find_tree(trailer.tree_file);
  const bool fits = tree && tree->cell_count(static_cast<Grain>(trailer.grain)) == trailer.cell_count;
  return std::make_shared<Segment>(std::move(file), end, *trailers, fits ? tree : nullptr);
}

uint64_t Segment::overhead_bytes(size_t cell_count, uint64_t image_count) {
  const SegmentTrailer trailer{.cell_count = static_cast<uint32_t>(cell_count),
                               .filter_blocks = static_cast<uint32_t>((image_count / FilterBlock::kImages) + 1)};
  return kSegmentAlignment + Layout({SumsTrailer{}, trailer}).end;
}

Segment::Segment(std::shared_ptr<const StoredFile> file, uint64_t end, const SegmentTrailers& trailers,
                 const std::shared_ptr<const CellTree>& tree)
    : Run(trailers.main.word, tree ? tree : CellTree::untrained(),
          tree ? static_cast<Grain>(trailers.main.grain) : Grain::twigs, tree ? file->mapping.get() : nullptr),
      file_(std::move(file)),
      end_(end),
      trailers_(trailers) {
  const SegmentTrailer& trailer = trailers.main;
  const Layout layout(trailers);
  const char* start = file_->body.data() + (end - layout.end);
  set_rows(RowKind::posting, start, trailer.posting_count);
  set_rows(RowKind::tombstone, start + layout.tombstones, trailer.tombstone_count);
  cells_ = start + layout.cells;
  cell_table_ = reinterpret_cast<const CellTableEntry*>(start + layout.cell_table);
  filter_ = {reinterpret_cast<const FilterBlock*>(start + layout.filter), trailer.filter_blocks};
  overriding_ = {reinterpret_cast<const Place*>(start + layout.overriding), trailer.overriding_count};
  hidden_ = reinterpret_cast<const HiddenRow*>(start + layout.hidden);
  if (const std::optional<SumsTrailer>& sums = trailers.sums) {
    settled_ = {reinterpret_cast<const SettledSegment*>(start + layout.settled), sums->settled_count};
    const auto table_at = [start](uint64_t offset) { return reinterpret_cast<const BucketEnd*>(start + offset); };
    sums_[RowKind::posting].emplace(*this, RowKind::posting, sums->postings, table_at(layout.posting_sums));
    sums_[RowKind::tombstone].emplace(*this, RowKind::tombstone, sums->tombstones, table_at(layout.tombstone_sums));
  }
  if (!tree) {
    make_one_cell();
  }
}

// Writing the rows again at once would take as much room as the whole list. Merges do it a segment at a time.
void Segment::make_one_cell() {
  const uint32_t count = row_count(RowKind::posting);
  own_cell_.reserve(count * kCellBytesPerPosting);
  read_ahead();
  for (uint32_t index = 0; index < count; ++index) {
    // A damaged row marks the segment, whose cells are then not read.
    const PostingRow* row = posting_row(index);
    append(own_cell_, row != nullptr ? signature_kernels().sign(row->value.code, tree()->centre(0)) : Signature{});
  }
  for (uint32_t index = 0; index < count; ++index) {
    append(own_cell_, index);
  }
  cells_ = own_cell_.data();
  const uint64_t sum = signature_sum(reinterpret_cast<const Signature*>(cells_), count);
  own_cell_table_ = {{{.first = 0, .checksum = cell_checksum(0, count, sum)}, {.first = count}}};
  cell_table_ = own_cell_table_.data();
}

uint64_t Segment::stored_bytes() const { return Layout(trailers_).end; }

void Segment::read_ahead() const {
  file_->mapping->read_ahead(file_->body.substr(end_ - stored_bytes(), stored_bytes()));
}

void Segment::read_rows_ahead(Place first, uint32_t count) const {
  if (const uint32_t rows = row_count(first.kind()); first.index() < rows) {
    file_->mapping->read_ahead({reinterpret_cast<const char*>(&unchecked_row(first)),
                                std::min(count, rows - first.index()) * row_bytes(first.kind())});
  }
}

bool Segment::may_hold(HashedImage image) const {
  const uint64_t hash = image.hash;
  const FilterBlock& block = filter_[FilterBlock::block_of(hash, filter_.size())];
  if (block.checksum != block.expected_checksum()) {
    mark_damaged();
  }
  uint32_t missing = 0;
  for (size_t word = 0; word < block.words.size(); ++word) {
    missing |= FilterBlock::bit_of(hash, word) & ~block.words[word];
  }
  return missing == 0;
}

std::optional<Place> Segment::find(PostingId id) const {
  if (!may_hold(HashedImage(id.image))) {
    return std::nullopt;
  }
  for (const RowKind kind : kRowKinds) {
    const Place place(kind, rank_of(id, kind, nullptr));
    if (place.index() < row_count(kind) && unchecked_row(place).id() == id) {
      return place;
    }
  }
  return std::nullopt;
}

uint32_t Segment::seek(IdBound bound, RowKind kind, const RowOrder* order) const {
  return sums_[kind] ? sums_[kind]->rank_of(bound) : Run::seek(bound, kind, order);
}

RowTally Segment::tally(IdSpan span, RowKind kind, const RowOrder* order) const {
  return sums_[kind] ? sums_[kind]->tally(span) : Run::tally(span, kind, order);
}

void Segment::supersede(Place place) { supersede(HiddenRow::of(unchecked_row(place), place, word())); }

void Segment::supersede(const HiddenRow& row) {
  if (std::optional<RowSums>& sums = sums_[row.place().kind()]; sums && !superseded().contains(row.place())) {
    sums->leave_out(row);
  }
  Run::supersede(row.place());
}

bool Segment::settle_with(Segment& other) const {
  for (const SettledSegment& listed : settled()) {
    if (listed.file == other.file().number && listed.end == other.end()) {
      for (const HiddenRow& row : hidden_in(listed)) {
        other.supersede(row);
      }
      return !damaged();
    }
  }
  return false;
}

template <Packed T>
std::span<const T> Segment::checked(std::span<const T> values, uint32_t checksum) const {
  constexpr size_t kPageBytes = 4096;
  if (values.size_bytes() > kPageBytes) {
    file_->mapping->read_ahead(bytes_of_all(values));
  }
  if (array_checksum(values) != checksum) {
    mark_damaged();
    return {};
  }
  return values;
}

std::span<const Place> Segment::overriding_rows() const {
  return checked(overriding_, trailers_.main.overriding_checksum);
}

std::span<const SettledSegment> Segment::settled() const {
  return trailers_.sums ? checked(settled_, trailers_.sums->settled_checksum) : settled_;
}

std::span<const HiddenRow> Segment::hidden_in(const SettledSegment& other) const {
  const HiddenRow* first = hidden_;
  for (const SettledSegment& earlier : std::span(settled_.data(), &other)) {
    first += earlier.hidden_count;
  }
  return checked(std::span(first, other.hidden_count), other.hidden_checksum);
}

CellContents Segment::cell(Cell cell) const {
  const uint32_t first = cell_table_[cell].first;
  const uint32_t end = cell_table_[cell + 1].first;
  if (first > end || end > row_count(RowKind::posting)) {
    mark_damaged();
    return {};
  }
  const auto* signatures = reinterpret_cast<const Signature*>(cells_ + (size_t{first} * kCellBytesPerPosting));
  return {signatures, reinterpret_cast<const uint32_t*>(signatures + (end - first)), end - first};
}

void Segment::check_cell(Cell cell, uint64_t sum) const {
  if (cell_table_[cell].checksum != cell_checksum(cell_table_[cell].first, cell_table_[cell + 1].first, sum)) {
    mark_damaged();
  }
}

void Segment::verify_cells() const {
  std::vector<bool> listed(row_count(RowKind::posting));
  for (size_t number = 0; number < tree()->cell_count(grain()); ++number) {
    const CellContents contents = cell(static_cast<Cell>(number));
    check_cell(static_cast<Cell>(number), signature_sum(contents.signatures, contents.count));
    for (const uint32_t index : std::span(contents.row_indexes, contents.count)) {
      if (index >= listed.size() || listed[index]) {
        mark_damaged();
        return;
      }
      listed[index] = true;
    }
  }
}

void Segment::verify() const {
  read_ahead();
  for (const RowKind kind : kRowKinds) {
    for (uint32_t index = 0; index < row_count(kind); ++index) {
      row({kind, index});
    }
  }
  verify_cells();
  overriding_rows();
  for (const SettledSegment& other : settled()) {
    hidden_in(other);
  }
  for (const std::optional<RowSums>& sums : sums_) {
    if (sums) {
      sums->verify();
    }
  }
  const auto intact = [](const FilterBlock& block) { return block.checksum == block.expected_checksum(); };
  if (!std::ranges::all_of(filter_, intact) || !read_trailers(*file_, end_)) {
    mark_damaged();
  }
}

}  // namespace mosaic::storage
