#include "search/query/preparation.h"

#include <algorithm>
#include <utility>

namespace mosaic::search {
namespace {

// For a few hundred descriptors. Larger queries take longer, and are all the more worth handing over.
constexpr Duration kUsualTime = 200us;

Outcome<QueryImage> describe(vision::Features features) {
  if (features.descriptors.empty()) {
    return Failure{.kind = Failure::Kind::no_features, .message = "the image has no descriptors to search by"};
  }
  QueryImage image{.id = ImageId::of(features.descriptors), .width = features.width, .height = features.height};
  image.body.codes.resize(features.descriptors.size());
  std::ranges::transform(features.descriptors, image.body.codes.begin(), vision::encode);
  image.body.keypoints = std::move(features.keypoints);
  image.body.insets = std::move(features.insets);
  image.descriptors = std::move(features.descriptors);
  return image;
}

Outcome<QueryImage> crop(QueryImage image, const Region& region) {
  if (image.body.keypoints.empty() || image.width == 0 || image.height == 0) {
    return bad_request("region needs a picture or its features: bare descriptors do not say where they lie");
  }
  image.cropped = true;
  const Body whole = std::exchange(image.body, {});
  for (size_t i = 0; i < whole.codes.size(); ++i) {
    const vision::Keypoint& keypoint = whole.keypoints[i];
    const Region point = region_of({.x = keypoint.x, .y = keypoint.y}, image.width, image.height);
    if (point.x >= region.x && point.x <= region.x + region.width && point.y >= region.y &&
        point.y <= region.y + region.height) {
      image.body.codes.push_back(whole.codes[i]);
      image.body.keypoints.push_back(keypoint);
    }
  }
  if (image.body.codes.empty()) {
    return Failure{.kind = Failure::Kind::no_features, .message = "the region has no detail to search by; widen it"};
  }
  return image;
}

}  // namespace

Task<std::optional<Outcome<PreparedQuery>>> prepare_query(Runtime& runtime, const index::Index& index,
                                                          std::variant<vision::Features, QueryImage> source,
                                                          const SearchOptions& options, Time deadline) {
  auto prepare = [source = std::move(source), options, words = index.vocabulary().rough_word_count(),
                  loan = index.lend_vocabulary()]() mutable -> Outcome<PreparedQuery> {
    auto* features = std::get_if<vision::Features>(&source);
    Outcome<QueryImage> image =
        features != nullptr ? describe(std::move(*features)) : std::get<QueryImage>(std::move(source));
    if (image && options.region) {
      image = crop(std::move(*image), *options.region);
    }
    if (!image) {
      return image.failure();
    }
    PreparedQuery query{.image = std::move(*image)};
    const Body& body = query.image.body;
    query.budget = budget_for(body, options, words);
    loan.read(
        [&](const index::Vocabulary& vocabulary) { query.plan = plan_lookups(body.codes, query.budget, vocabulary); });
    return query;
  };
  return runtime.spare_cores.compute(&runtime.clock, deadline, kUsualTime, std::move(prepare));
}

}  // namespace mosaic::search
