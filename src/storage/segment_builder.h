// Merges runs of one list into a segment, in short steps on a worker.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/cell_writer.h"
#include "storage/row_cursor.h"
#include "storage/segment.h"

namespace mosaic::storage {

// What to merge, as it stood when the merge was planned.
struct MergePlan {
  struct Input {
    std::shared_ptr<const Run> run;
    RowSet superseded;
    // If not, the merge leaves its cells alone, since a lookup may be filling them.
    bool has_cells = true;
  };

  dht::Key word{};
  std::shared_ptr<const CellTree> tree;
  // Runs that no longer grow.
  std::vector<Input> inputs;
  // The list's other segments.
  std::vector<std::shared_ptr<const Segment>> others;
  // Expired tombstones are left out, unless they still hide a row in `others`.
  Expiry expiry;
  // Whether to note which rows of `others` it hides. That spares a start the search, and costs room.
  bool settles = true;

  uint64_t expected_bytes() const;
  bool has_damaged_input() const;
};

// Takes 4 to 6 bytes of memory for each posting.
class SegmentBuilder {
 public:
  SegmentBuilder(const MergePlan& plan, FileNumber file);

  // Appends the next part of the segment, about `step_bytes`, to `out`. If an input is damaged the segment is nonsense.
  void step(std::string& out, size_t step_bytes);
  bool done() const { return phase_ == Phase::done; }

 private:
  enum class Phase : uint8_t { postings, tombstones, cells, done };

  struct Input {
    std::shared_ptr<const RowOrder> order;
    RowSet overriding;
  };

  // What is known of one of the plan's other segments.
  struct Other {
    std::vector<HiddenRow> hidden;
    // Only damage leaves a row current below a higher version.
    bool has_higher_version = false;
  };

  void start_rows(RowKind kind);
  void write_postings(std::string& out, size_t step_bytes);
  void write_tombstones(std::string& out, size_t step_bytes);
  void write_end(std::string& out);
  void write_settled(std::string& out, SumsTrailer& sums);
  // Notes the rows that it hides, and so must be written.
  bool cursor_row_overrides();
  void note_cursor_row(Place new_place, bool overrides);

  const MergePlan& plan_;
  FileNumber file_;
  Grain grain_;
  Phase phase_ = Phase::postings;
  std::vector<Input> inputs_;
  std::optional<RowCursor> cursor_;
  std::optional<dht::Key> last_image_;
  SegmentTrailer trailer_;
  CellWriter cells_;
  std::vector<FilterBlock> filter_;
  std::vector<Place> overriding_;
  std::vector<Other> others_;
  ByRowKind<RowSums::Writer> sums_;
};

}  // namespace mosaic::storage
