#include "storage/file_writer.h"

#include <algorithm>

#include "storage/cell_training.h"

namespace mosaic::storage {
namespace {

// Files are written in aligned pieces, because the kernel caches them in blocks of the size written and a lookup spends
// much of its time translating addresses. The largest make huge pages, which cost more to get and so suit only files
// that will last.
constexpr size_t kPieceBytes = size_t{256} * 1024;
constexpr size_t kHugePieceBytes = size_t{2} << 20;
constexpr uint64_t kLeastBytesForHugePieces = uint64_t{16} << 20;
// About 10 ms of work.
constexpr uint64_t kStepBytes = uint64_t{8} << 20;

// Builds the plans' segments one after another.
class SegmentSequence {
 public:
  SegmentSequence(FileWriter::Plans plans, FileNumber file) : plans_(std::move(plans)), file_(file) {}

  // False if an input is damaged.
  bool append_next(std::string& out) {
    const MergePlan& plan = (*plans_)[ends_.size()];
    if (!builder_) {
      builder_.emplace(plan, file_);
    }
    const size_t before = out.size();
    builder_->step(out, kPieceBytes / 4);
    size_ += out.size() - before;
    if (builder_->done()) {
      builder_.reset();
      ends_.push_back(size_);
    }
    return !plan.has_damaged_input();
  }

  bool done() const { return ends_.size() == plans_->size(); }
  const std::vector<uint64_t>& ends() const { return ends_; }

 private:
  FileWriter::Plans plans_;
  FileNumber file_;
  std::optional<SegmentBuilder> builder_;
  uint64_t size_ = 0;
  std::vector<uint64_t> ends_;
};

// Evenly spaced rows. Rows are in order of their images' hashes, so that is as good as drawing them at random.
std::vector<const vision::Code*> sample_of(std::span<const std::shared_ptr<const Segment>> segments, size_t count) {
  uint64_t rows = 0;
  for (const std::shared_ptr<const Segment>& segment : segments) {
    rows += segment->row_count(RowKind::posting);
  }
  std::vector<const vision::Code*> sample(count);
  auto segment = segments.begin();
  uint64_t rows_before = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t position = i * rows / count;
    while (position - rows_before >= (*segment)->row_count(RowKind::posting)) {
      rows_before += (*segment++)->row_count(RowKind::posting);
    }
    const Row& row = (*segment)->unchecked_row({RowKind::posting, static_cast<uint32_t>(position - rows_before)});
    sample[i] = &static_cast<const PostingRow&>(row).value.code;
  }
  return sample;
}

}  // namespace

FileWriter::Plans FileWriter::finalize(std::vector<MergePlan> plans) const {
  for (MergePlan& plan : plans) {
    plan.expiry = contents_.expiry();
    plan.settles = files_.bytes_below(kGrowthEndsAt) > 0;
  }
  return std::make_shared<const std::vector<MergePlan>>(std::move(plans));
}

Task<std::optional<WrittenSegments>> FileWriter::write_segments(Plans plans) {
  if (plans->empty()) {
    co_return WrittenSegments{.plans = plans};
  }
  uint64_t expected_bytes = 0;
  for (const MergePlan& plan : *plans) {
    expected_bytes += plan.expected_bytes();
  }
  const FileNumber number = files_.take_number();
  const auto sequence = std::make_shared<SegmentSequence>(plans, number);
  const std::shared_ptr<const StoredFile> file =
      co_await write(number, FileKind::postings, expected_bytes, [sequence](std::string& out) {
        if (!sequence->append_next(out)) {
          return Progress::failed;
        }
        return sequence->done() ? Progress::done : Progress::more;
      });

  if (file) {
    co_return WrittenSegments{plans, file, sequence->ends()};
  }
  for (const MergePlan& plan : *plans) {
    if (PostingList* list = contents_.list(plan.word)) {
      contents_.settle_damage(*list);
    }
  }
  co_return std::nullopt;
}

Task<std::shared_ptr<const StoredFile>> FileWriter::write_values(ValueFile values) {
  const FileNumber number = values.number();
  const std::shared_ptr<const ValueFile::Draft> draft = values.draft();
  const uint64_t expected_bytes = draft->values.size() + draft->directory.size();
  co_return co_await write(number, FileKind::values, expected_bytes,
                           [draft, number, offset = size_t{0}](std::string& out) mutable {
                             out.append(draft->values, offset, kPieceBytes);
                             offset += kPieceBytes;
                             if (offset < draft->values.size()) {
                               return Progress::more;
                             }
                             out += draft->directory.ending(number);
                             return Progress::done;
                           });
}

Task<std::shared_ptr<const StoredFile>> FileWriter::write_values(std::shared_ptr<ValueJoin> join) {
  const FileNumber number = files_.take_number();
  Source source = [copy = ValueJoin::copier(join, number)](std::string& out) {
    return copy(out) ? Progress::more : Progress::done;
  };
  co_return co_await write(number, FileKind::values, join->expected_bytes(), std::move(source));
}

Task<std::shared_ptr<const CellTree>> FileWriter::write_tree(std::vector<std::shared_ptr<const Segment>> segments,
                                                             uint64_t length) {
  const uint64_t seed = runtime_.random();
  const std::shared_ptr<const StoredFile> file = co_await write(
      files_.take_number(), FileKind::cells, 0, [segments = std::move(segments), length, seed](std::string& out) {
        std::ranges::for_each(segments, &Segment::read_ahead);
        out = train_tree(sample_of(segments, tree_sample_size(length)), length, seed).bytes();
        return Progress::done;
      });
  const auto tree = std::make_shared<std::shared_ptr<const CellTree>>();
  co_await runtime_.workers.run([tree, file] { *tree = CellTree::load(file); });
  co_return std::move(*tree);
}

Task<std::shared_ptr<const StoredFile>> FileWriter::write(FileNumber number, FileKind kind, uint64_t expected_bytes,
                                                          Source source) {
  struct Job {
    std::shared_ptr<AppendFile> file;
    Source source;
    size_t piece_bytes = 0;
    std::string unwritten;
    Progress progress = Progress::more;

    void step() {
      // Growing would hold the old bytes and the new at once.
      if (piece_bytes == kHugePieceBytes) {
        unwritten.reserve(kHugePieceBytes + kPieceBytes);
      }
      for (const uint64_t end = file->size() + kStepBytes; progress == Progress::more && file->size() < end;) {
        while (progress == Progress::more && unwritten.size() < piece_bytes) {
          progress = source(unwritten);
        }
        std::string_view rest = unwritten;
        while (progress != Progress::failed &&
               rest.size() >= (progress == Progress::done ? 1 : piece_bytes - (file->size() % piece_bytes))) {
          const std::string_view piece = rest.substr(0, piece_bytes - (file->size() % piece_bytes));
          rest.remove_prefix(piece.size());
          progress = file->append(piece) ? progress : Progress::failed;
        }
        unwritten.erase(0, unwritten.size() - rest.size());
      }
    }
  };

  const auto job = std::make_shared<Job>(
      Job{.file = files_.create(number, kind, expected_bytes),
          .source = std::move(source),
          .piece_bytes = kind == FileKind::postings && expected_bytes >= kLeastBytesForHugePieces ? kHugePieceBytes
                                                                                                  : kPieceBytes});
  bool written = true;
  while (written && job->progress == Progress::more) {
    co_await runtime_.workers.run([job] { job->step(); });
    // Syncing each step keeps the disk's queue short, so that the log's syncs never wait behind a whole file.
    written = job->progress != Progress::failed && co_await job->file->sync();
  }
  // The worker may hold the job a moment longer, and must not keep files from being removed.
  job->source = nullptr;
  job->file.reset();
  std::shared_ptr<const StoredFile> stored;
  try {
    stored = written ? files_.open(number, kind) : nullptr;
  } catch (const UnreadableFile& error) {
    // Nothing relies on the new file yet, so this is one more way for its writing to fail.
    runtime_.log.warn(error.what());
  }
  if (!stored) {
    files_.remove(number);
  }
  co_return stored;
}

}  // namespace mosaic::storage
