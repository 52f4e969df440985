// The images that a load publishes and asks for, by number.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/load/copy_set_file.h"
#include "vision/synthetic/generator.h"

namespace mosaic::tools::load {

using vision::synthetic::Edit;

struct CorpusOptions {
  // Images 0 up to this are the preload. No run removes them, so one preload serves many runs.
  uint64_t preloaded = 0;
  // If given, its collection takes the first numbers. All later ones are synthetic.
  std::filesystem::path copy_set;
  vision::synthetic::Options synthetic;
  // The share of the synthetic images, and of the unrelated queries, that carry one of a few common parts.
  double sharing = 0;
};

struct EditedCopy {
  vision::Features features;
  uint64_t original = 0;
};

// Thread-safe. `present` is as for the synthetic generator.
class Corpus {
 public:
  // Throws std::runtime_error if the copy set is unusable.
  explicit Corpus(const CorpusOptions& options);

  // The number of a picture with many copies. Those take the numbers after it, and are all worse than itself.
  static constexpr uint64_t kFamous = uint64_t{1} << 35;
  static constexpr uint64_t kMostCopies = uint64_t{1} << 30;

  uint64_t preloaded() const { return preloaded_; }
  vision::Features image(uint64_t number) const;
  vision::Features with_one_descriptor_changed(uint64_t number) const;

  // How many preloaded images have such an edited copy.
  uint64_t copies(Edit edit) const;
  // A copy set has one variant only. REQUIRES: index < copies(edit).
  EditedCopy copy(Edit edit, uint64_t index, uint64_t variant, uint64_t present) const;
  // An edit of the famous picture that is none of its copies.
  vision::Features query_for_famous(uint64_t variant) const;
  // From the part of the copy set's collection that is not preloaded, if there is one.
  vision::Features unrelated(uint64_t variant, uint64_t present) const;

 private:
  struct Queries {
    CopySetFile file;
    // The positions of those whose original is preloaded.
    std::vector<size_t> usable;
  };

  bool in_collection(uint64_t number) const { return collection_ && number < collection_->size(); }
  // The number of the image whose first descriptors are the common part that this one carries, if it carries any.
  std::optional<uint64_t> part_of(uint64_t number) const;

  uint64_t preloaded_;
  double sharing_;
  vision::synthetic::Generator generator_;
  std::optional<CopySetFile> collection_;
  // By Edit.
  std::vector<Queries> queries_;
};

std::string name_of(Edit edit);

}  // namespace mosaic::tools::load
