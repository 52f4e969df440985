#include "search/records/new_record.h"

#include <algorithm>
#include <numeric>

namespace mosaic::search {

NewRecord NewRecord::of(vision::Features features) {
  std::vector<size_t> order(features.descriptors.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, [&](size_t a, size_t b) {
    const int difference = bytes_of(features.descriptors[a]).compare(bytes_of(features.descriptors[b]));
    return difference != 0 ? difference < 0 : a < b;
  });

  NewRecord draft{.id = ImageId::of(features.descriptors),
                  .summary = {features.width, features.height, static_cast<uint16_t>(features.descriptors.size()),
                              static_cast<uint16_t>(features.keypoints.size())},
                  .body = {.insets = std::move(features.insets)},
                  .thumbnail = std::move(features.thumbnail)};
  for (const size_t index : order) {
    draft.body.codes.push_back(vision::encode(features.descriptors[index]));
    if (!features.keypoints.empty()) {
      draft.body.keypoints.push_back(features.keypoints[index]);
    }
  }
  return draft;
}

void NewRecord::add_to(dht::Batch& batch, dht::Version version) const {
  // A torn write that keeps the body must keep the summary, which is how clean-up finds a record.
  batch.add({id.key, layout::part_name(layout::kSummaryKind, id), version, bytes_of(summary)});
  batch.add({id.key, layout::part_name(layout::kFilingKind, id), version, filing.bytes()});
  batch.add({id.key, layout::part_name(layout::kBodyKind, id), version, layout::encode_body(body)});
}

std::vector<storage::PostingValue> postings_of(const Body& body) {
  std::vector<storage::PostingValue> values(body.codes.size());
  for (size_t i = 0; i < values.size(); ++i) {
    values[i] = {body.codes[i], body.keypoints.empty() ? vision::Keypoint{} : body.keypoints[i]};
  }
  return values;
}

}  // namespace mosaic::search
