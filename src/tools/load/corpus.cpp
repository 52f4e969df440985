#include "tools/load/corpus.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace mosaic::tools::load {

std::string name_of(Edit edit) { return edit == Edit::easy ? "easy" : "hard"; }

Corpus::Corpus(const CorpusOptions& options) : preloaded_(options.preloaded), generator_(options.synthetic) {
  if (options.copy_set.empty()) {
    return;
  }
  collection_.emplace(options.copy_set / "collection");
  if (preloaded_ > collection_->size()) {
    throw std::runtime_error(fmt::format("the copy set has only {} images", collection_->size()));
  }
  for (const Edit edit : {Edit::easy, Edit::hard}) {
    Queries queries{.file = CopySetFile(options.copy_set / name_of(edit))};
    for (size_t position = 0; position < queries.file.size(); ++position) {
      if (queries.file.truth(position) < preloaded_) {
        queries.usable.push_back(position);
      }
    }
    queries_.push_back(std::move(queries));
  }
}

vision::Features Corpus::image(uint64_t number) const {
  return in_collection(number) ? collection_->image(number) : generator_.image(number);
}

vision::Features Corpus::with_one_descriptor_changed(uint64_t number) const {
  if (!in_collection(number)) {
    return generator_.with_one_descriptor_changed(number);
  }
  vision::Features features = collection_->image(number);
  std::ranges::reverse(features.descriptors.at(number % features.descriptors.size()));
  return features;
}

uint64_t Corpus::copies(Edit edit) const {
  return collection_ ? queries_[static_cast<size_t>(edit)].usable.size() : preloaded_;
}

EditedCopy Corpus::copy(Edit edit, uint64_t index, uint64_t variant, uint64_t present) const {
  if (!collection_) {
    return {generator_.edited_copy(index, edit, variant, present), index};
  }
  const Queries& queries = queries_[static_cast<size_t>(edit)];
  return {queries.file.image(queries.usable[index]), queries.file.truth(queries.usable[index])};
}

vision::Features Corpus::unrelated(uint64_t variant, uint64_t present) const {
  return in_collection(preloaded_) ? collection_->image(preloaded_ + (variant % (collection_->size() - preloaded_)))
                                   : generator_.unrelated(variant, present);
}

}  // namespace mosaic::tools::load
