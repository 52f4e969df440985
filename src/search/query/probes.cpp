#include "search/query/probes.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <numeric>

namespace mosaic::search {
namespace {

// They fit one datagram.
constexpr size_t kSampledCodes = 14;
// A texture repeats within the query. A hit is on a detail if it is so many times nearer than the query's other codes.
constexpr uint32_t kIsolationOfDetail = 2;
constexpr size_t kTellingDetails = 3;
constexpr size_t kTellingHits = 5;

}  // namespace

ProbeSamples::ProbeSamples(std::span<const Findings> findings, std::span<const vision::Code> codes) : codes_(codes) {
  constexpr uint16_t kAlone = vision::kMaxDistance;
  std::vector<uint16_t> distances(codes.size());
  for (const Findings& found : findings) {
    if (found.is_all_near()) {
      vision::distances(codes[found.descriptor], codes, distances);
      distances[found.descriptor] = kAlone;
      lookups_.push_back({&found, std::reduce(distances.begin(), distances.end(), kAlone,
                                              [](uint16_t a, uint16_t b) { return std::min(a, b); })});
    }
  }
  std::ranges::stable_sort(lookups_, std::greater(), [](const FullLookup& lookup) {
    return static_cast<float>(lookup.isolation) / static_cast<float>(lookup.found->hits.back().distance + 1);
  });
}

CodeSample ProbeSamples::sample_for(dht::Key image) const {
  CodeSample sample;
  boost::container::flat_set<uint16_t> ordinals;
  size_t details = 0;
  for (const auto& [found, isolation] : lookups_) {
    if (const auto hit = std::ranges::find(found->hits, image, &storage::Hit::image); hit != found->hits.end()) {
      details += ordinals.insert(hit->ordinal).second && isolation >= kIsolationOfDetail * hit->distance ? 1 : 0;
    } else if (sample.codes.size() < kSampledCodes) {
      sample.codes.push_back(codes_[found->descriptor]);
      sample.limits.push_back(found->limit_of_near());
    }
  }
  return details >= kTellingDetails || ordinals.size() >= kTellingHits ? CodeSample() : sample;
}

}  // namespace mosaic::search
