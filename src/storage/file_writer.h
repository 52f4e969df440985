// Writes whole files on the workers, in steps short enough for several to be written side by side.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/runtime.h"
#include "storage/contents.h"
#include "storage/segment_builder.h"
#include "storage/store_files.h"
#include "storage/value_file.h"

namespace mosaic::storage {

// Each call gives a durable file, or null and no file.
class FileWriter {
 public:
  using Plans = std::shared_ptr<const std::vector<MergePlan>>;

  FileWriter(Runtime& runtime, StoreFiles& files, Contents& contents)
      : runtime_(runtime), files_(files), contents_(contents) {}

  // Fills in what the plans need to know about time.
  Plans finalize(std::vector<MergePlan> plans) const;
  // Nothing if the disk failed or an input turned out to be damaged.
  Task<std::optional<WrittenSegments>> write_segments(Plans plans);
  Task<std::shared_ptr<const StoredFile>> write_values(ValueFile values);
  Task<std::shared_ptr<const StoredFile>> write_values(std::shared_ptr<ValueJoin> join);
  // Trains on the list's segments.
  Task<std::shared_ptr<const CellTree>> write_tree(std::vector<std::shared_ptr<const Segment>> segments,
                                                   uint64_t length);

 private:
  enum class Progress : uint8_t { more, done, failed };
  // Appends the next piece of the file. It runs on a worker, so it shares ownership of all that it touches.
  using Source = std::function<Progress(std::string& out)>;

  Task<std::shared_ptr<const StoredFile>> write(FileNumber number, FileKind kind, uint64_t expected_bytes,
                                                Source source);

  Runtime& runtime_;
  StoreFiles& files_;
  Contents& contents_;
};

}  // namespace mosaic::storage
