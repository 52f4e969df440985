#include "tools/load/corpus.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::tools::load {
namespace {

// Like logos, or a common backdrop.
constexpr uint64_t kFirstPart = Corpus::kFamous / 2;
constexpr uint64_t kParts = 2;
constexpr size_t kDescriptorsOfPart = 50;

vision::Features with_part(vision::Features image, const vision::Features& part) {
  std::copy_n(part.descriptors.begin(), std::min(kDescriptorsOfPart, image.descriptors.size() / 2),
              image.descriptors.begin());
  return image;
}

}  // namespace

std::string name_of(Edit edit) { return edit == Edit::easy ? "easy" : "hard"; }

Corpus::Corpus(const CorpusOptions& options)
    : preloaded_(options.preloaded), sharing_(options.sharing), generator_(options.synthetic) {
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

std::optional<uint64_t> Corpus::part_of(uint64_t number) const {
  const uint64_t draw = hash64(bytes_of(number));
  const bool carries = number != kFamous && static_cast<double>(draw >> 11) * 0x1p-53 < sharing_;
  return carries ? std::optional(kFirstPart + (draw % kParts)) : std::nullopt;
}

vision::Features Corpus::image(uint64_t number) const {
  if (in_collection(number)) {
    return collection_->image(number);
  }
  if (number > kFamous && number <= kFamous + kMostCopies) {
    return generator_.edited_copy(kFamous, Edit::easy, number - kFamous, kFamous);
  }
  const std::optional<uint64_t> part = part_of(number);
  return part ? with_part(generator_.image(number), generator_.image(*part)) : generator_.image(number);
}

vision::Features Corpus::with_one_descriptor_changed(uint64_t number) const {
  if (!in_collection(number) && !part_of(number)) {
    return generator_.with_one_descriptor_changed(number);
  }
  vision::Features features = image(number);
  std::ranges::reverse(features.descriptors.at(number % features.descriptors.size()));
  return features;
}

uint64_t Corpus::copies(Edit edit) const {
  return collection_ ? queries_[static_cast<size_t>(edit)].usable.size() : preloaded_;
}

EditedCopy Corpus::copy(Edit edit, uint64_t index, uint64_t variant, uint64_t present) const {
  if (!collection_) {
    const auto edited = [&](uint64_t number) { return generator_.edited_copy(number, edit, variant, present); };
    const std::optional<uint64_t> part = part_of(index);
    return {part ? with_part(edited(index), edited(*part)) : edited(index), index};
  }
  const Queries& queries = queries_[static_cast<size_t>(edit)];
  return {queries.file.image(queries.usable[index]), queries.file.truth(queries.usable[index])};
}

vision::Features Corpus::query_for_famous(uint64_t variant) const {
  return generator_.edited_copy(kFamous, Edit::easy, kMostCopies + 1 + (variant / 2), kFamous);
}

vision::Features Corpus::unrelated(uint64_t variant, uint64_t present) const {
  if (in_collection(preloaded_)) {
    return collection_->image(preloaded_ + (variant % (collection_->size() - preloaded_)));
  }
  const vision::Features query = generator_.unrelated(variant, present);
  const std::optional<uint64_t> part = part_of(~variant);
  return part ? with_part(query, generator_.image(*part)) : query;
}

}  // namespace mosaic::tools::load
