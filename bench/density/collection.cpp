#include "bench/density/collection.h"

#include <algorithm>
#include <fstream>
#include <map>

#include "vision/features_format.h"
#include "vision/mirror.h"

namespace mosaic::bench {
namespace {

Picture picture_of(uint64_t subject, const vision::Features& features) {
  Picture picture{.subject = subject, .width = features.width, .height = features.height};
  std::ranges::transform(features.descriptors, std::back_inserter(picture.body.codes), vision::encode);
  picture.body.keypoints = features.keypoints;
  return picture;
}

class Synthetic final : public Collection {
 public:
  explicit Synthetic(size_t half) : half_(half) {}

  size_t copies(Edit /*edit*/) const override { return kFullImages / kStride; }
  Copy copy(Edit edit, size_t number) const override {
    const uint64_t original = kFullImages - 1 - (number * kStride) - half_;
    return {picture_of(original, generator_.edited_copy(original, edit, number, original)), image(original)};
  }
  size_t companions() const override { return kCompanions; }
  size_t strangers() const override { return kFullImages; }
  Picture stranger(size_t number) const override {
    return image(number < kCompanions ? kFullImages - 1 - number : number * kScatter % (kFullImages - kCompanions));
  }
  Codes training_codes() const override {
    Codes codes;
    for (uint64_t number = 0; number < kTrainingImages; ++number) {
      std::ranges::copy(stranger(kFullImages - 1 - number).body.codes, std::back_inserter(codes));
    }
    return codes;
  }

 private:
  // So the first 5,000 copies have all their companions.
  static constexpr uint64_t kCompanions = 20'000;
  static constexpr uint64_t kStride = 4;
  // A prime.
  static constexpr uint64_t kScatter = 15'485'863;
  static constexpr uint64_t kTrainingImages = 40'000;

  Picture image(uint64_t number) const { return picture_of(number, generator_.image(number)); }

  size_t half_;
  vision::synthetic::Generator generator_;
};

template <typename Visit>
void read_features(const std::filesystem::path& path, Visit visit) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw std::runtime_error("cannot read " + path.string());
  }
  for (std::array<uint32_t, 2> head{}; file.read(reinterpret_cast<char*>(head.data()), sizeof head);) {
    const auto [subject, size] = head;
    std::string bytes(size, 0);
    file.read(bytes.data(), size);
    visit(subject, std::get<vision::Features>(vision::parse_features(bytes)));
  }
}

class Photographs final : public Collection {
 public:
  Photographs(const std::filesystem::path& folder, size_t half) {
    const auto add_strangers = [this](uint64_t subject, vision::Features features) {
      originals_.try_emplace(subject, strangers_.size());
      strangers_.push_back(picture_of(subject, features));
      for (vision::Descriptor& descriptor : features.descriptors) {
        descriptor = vision::mirror_canonical(vision::negative(descriptor));
      }
      strangers_.emplace_back(picture_of(subject, features)).is_negative = true;
    };
    read_features(folder / "originals", add_strangers);
    for (const Edit edit : {Edit::easy, Edit::hard}) {
      read_features(folder / (edit == Edit::easy ? "easy" : "hard"), [&](uint64_t subject, const auto& features) {
        if (subject % 2 == half && originals_.contains(subject)) {
          queries_[edit].push_back(picture_of(subject, features));
        }
      });
    }
    read_features(folder / "quarters", add_strangers);
  }

  size_t copies(Edit edit) const override { return queries_.at(edit).size(); }
  Copy copy(Edit edit, size_t number) const override {
    const Picture& query = queries_.at(edit)[number];
    return {query, strangers_[originals_.at(query.subject)]};
  }
  size_t companions() const override { return 0; }
  size_t strangers() const override { return strangers_.size(); }
  Picture stranger(size_t number) const override { return strangers_[number]; }
  Codes training_codes() const override {
    Codes codes;
    for (const Picture& picture : strangers_) {
      if (picture.subject % 3 == 0) {
        std::ranges::copy(picture.body.codes, std::back_inserter(codes));
      }
    }
    return codes;
  }

 private:
  std::vector<Picture> strangers_;
  // Each subject's first place in `strangers_`.
  std::map<uint64_t, size_t> originals_;
  std::map<Edit, std::vector<Picture>> queries_;
};

}  // namespace

std::unique_ptr<Collection> Collection::synthetic(size_t half) { return std::make_unique<Synthetic>(half); }

std::unique_ptr<Collection> Collection::photographs(const std::filesystem::path& folder, size_t half) {
  return std::make_unique<Photographs>(folder, half);
}

}  // namespace mosaic::bench
