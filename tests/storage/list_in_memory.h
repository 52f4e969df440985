// Merges and searches one posting list without a store, so that the caller can choose its tree and its runs.
#pragma once

#include "storage/list_search.h"

namespace mosaic::storage::testing {

class FileInMemory final : public MappedFile {
 public:
  static std::shared_ptr<const StoredFile> with_body(std::string body) {
    const auto mapping = std::make_shared<FileInMemory>(std::move(body));
    return std::make_shared<StoredFile>(kNumber, mapping, mapping->bytes());
  }

  static constexpr FileNumber kNumber = 1;

  explicit FileInMemory(std::string bytes) : bytes_(std::move(bytes)) {}

  std::string_view bytes() const override { return bytes_; }
  void expect_scattered_reads() const override {}
  void expect_unchecked_reads() const override {}
  void read_ahead(std::string_view /*part*/) const override {}
  bool is_cached(const char* /*byte*/) const override { return true; }

 private:
  std::string bytes_;
};

inline void carry_out(const MergePlan& plan, PostingList& list) {
  std::string bytes;
  bytes.reserve(plan.expected_bytes());
  for (SegmentBuilder builder(plan, FileInMemory::kNumber); !builder.done();) {
    builder.step(bytes, bytes.capacity());
  }
  const std::shared_ptr<const StoredFile> file = FileInMemory::with_body(std::move(bytes));
  list.install(plan, Segment::open(file, file->body.size(), [&](FileNumber /*number*/) { return plan.tree; }));
}

// Returns how many signatures it compared.
inline uint32_t search(const PostingList& list, const Lookup& lookup, Nearest& answer) {
  ListSearch stages;
  stages.choose_twigs(ListView::of(list), lookup);
  stages.choose_cells();
  stages.locate_cells();
  stages.compare_signatures();
  stages.locate_candidates();
  return stages.finish(answer).signatures;
}

}  // namespace mosaic::storage::testing
