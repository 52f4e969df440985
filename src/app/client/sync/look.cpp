#include "app/client/sync/look.h"

#include <algorithm>
#include <bit>
#include <complex>
#include <numbers>
#include <numeric>
#include <set>

#include "runtime/bytes.h"

namespace mosaic::app::client::sync {
namespace {

using Mark = Look::Mark;
using Complex = std::complex<double>;

constexpr int kMostBitsApart = 22;
constexpr size_t kAgreeingMarksOfLikes = 6;
constexpr ptrdiff_t kMarksThatDamageLeaves = 3;
// A mark may lie this far from where a placement puts it, in the keypoints' unit, plus a share of its distance.
constexpr double kLeeway = 600;
constexpr double kLeewayPerDistance = 0.1;
constexpr double kLeewayOfScaleAndTurn = 0.3;
constexpr size_t kWords = std::tuple_size_v<decltype(Mark::words)>;
constexpr size_t kBuckets = kWords << 16;

Mark mark_of(const vision::Descriptor& descriptor, vision::Keypoint point) {
  vision::Descriptor sorted = descriptor;
  std::ranges::sort(sorted);
  const int twice_median = sorted[sorted.size() / 2 - 1] + sorted[sorted.size() / 2];
  Mark mark{.point = point};
  for (size_t n = 0; n < descriptor.size(); ++n) {
    mark.words[(n + n / kWords) % kWords] |= (2 * descriptor[n] > twice_median ? 1 : 0) << (n / kWords);
  }
  return mark;
}

int bits_apart(const Mark& one, const Mark& other) {
  const auto a = std::bit_cast<std::array<uint64_t, 2>>(one.words);
  const auto b = std::bit_cast<std::array<uint64_t, 2>>(other.words);
  return std::popcount(a[0] ^ b[0]) + std::popcount(a[1] ^ b[1]);
}

const Mark& nearest(const Mark& mark, const Look& look) {
  return *std::ranges::min_element(look.marks, {}, [&](const Mark& other) { return bits_apart(mark, other); });
}

Complex position_of(const Mark& mark) { return {static_cast<double>(mark.point.x), static_cast<double>(mark.point.y)}; }

Complex frame_of(const Mark& mark) {
  return std::polar(std::exp2(mark.point.log_size / 16.0), 2 * std::numbers::pi * mark.point.angle / 256);
}

// Two marks that are each other's nearest. They propose a placement of one picture on the other.
struct Pair {
  Complex here;
  Complex there;
  Complex scale_and_turn;

  bool fits(const Pair& other) const {
    const Complex span = scale_and_turn * (other.here - here);
    return std::abs(span - (other.there - there)) < kLeeway + kLeewayPerDistance * std::abs(span) &&
           std::abs(other.scale_and_turn / scale_and_turn - 1.0) < kLeewayOfScaleAndTurn;
  }
};

// One spot often has marks in several directions, and counts once.
bool enough_agree_with(const Pair& proposal, const std::vector<Pair>& pairs) {
  std::set<std::pair<double, double>> spots;
  for (const Pair& pair : pairs) {
    if (proposal.fits(pair)) {
      spots.emplace(pair.here.real(), pair.here.imag());
    }
  }
  return spots.size() >= kAgreeingMarksOfLikes;
}

size_t bucket_of(const Mark& mark, size_t word) { return word << 16 | mark.words[word]; }

}  // namespace

Look Look::of(const vision::Features& features) {
  std::vector<size_t> largest(features.keypoints.size());
  std::iota(largest.begin(), largest.end(), 0);
  std::erase_if(largest, [&](size_t n) { return !features.keypoints[n].known(); });
  std::ranges::sort(largest, {}, [&](size_t n) { return std::pair(-features.keypoints[n].log_size, n); });
  largest.resize(std::min(largest.size(), kMostMarks));
  Look look;
  for (const size_t n : largest) {
    look.marks.push_back(mark_of(features.descriptors[n], features.keypoints[n]));
  }
  return look;
}

Look Look::parse(std::string_view bytes) {
  Look look{.marks = std::vector<Mark>(std::min(bytes.size() / sizeof(Mark), kMostMarks))};
  ByteReader reader(bytes);
  std::ranges::generate(look.marks, [&] { return reader.read<Mark>(); });
  return look;
}

std::string_view Look::bytes() const { return bytes_of_all(std::span(marks)); }

Resemblance compare_looks(const Look& page, const Look& other) {
  if (page.marks.empty() || other.marks.empty()) {
    return {.has_no_look = true};
  }
  std::vector<Pair> pairs;
  for (const Mark& ours : page.marks) {
    const Mark& theirs = nearest(ours, other);
    if (bits_apart(ours, theirs) <= kMostBitsApart && &nearest(theirs, page) == &ours) {
      pairs.push_back({position_of(ours), position_of(theirs), frame_of(theirs) / frame_of(ours)});
    }
  }
  const auto is_shared = [&](const Mark& mark) { return std::ranges::count(other.marks, mark) > 0; };
  return {.is_alike = std::ranges::any_of(pairs, [&](const Pair& pair) { return enough_agree_with(pair, pairs); }),
          .shares_features = std::ranges::count_if(page.marks, is_shared) >= kMarksThatDamageLeaves};
}

LookIndex::LookIndex(std::vector<const Look*> looks) : looks_(std::move(looks)), starts_(kBuckets + 1) {
  const auto for_each_word = [&](const auto& visit) {
    for (size_t look = 0; look < looks_.size(); ++look) {
      for (size_t mark = 0; mark < looks_[look]->marks.size(); ++mark) {
        for (size_t word = 0; word < kWords; ++word) {
          visit(bucket_of(looks_[look]->marks[mark], word), look * Look::kMostMarks + mark);
        }
      }
    }
  };
  for_each_word([&](size_t bucket, size_t) { ++starts_[bucket]; });
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  marks_.resize(starts_.back());
  for_each_word([&](size_t bucket, size_t mark) { marks_[--starts_[bucket]] = mark; });
}

std::vector<size_t> LookIndex::find(const Look& page) const {
  std::set<size_t> candidates;
  for (const Mark& mark : page.marks) {
    for (size_t word = 0; word < kWords; ++word) {
      const size_t bucket = bucket_of(mark, word);
      for (size_t n = starts_[bucket]; n < starts_[bucket + 1]; ++n) {
        const size_t look = marks_[n] / Look::kMostMarks;
        if (bits_apart(mark, looks_[look]->marks[marks_[n] % Look::kMostMarks]) <= kMostBitsApart) {
          candidates.insert(look);
        }
      }
    }
  }
  std::vector<size_t> found;
  std::ranges::copy_if(candidates, std::back_inserter(found),
                       [&](size_t look) { return compare_looks(page, *looks_[look]).is_alike; });
  return found;
}

}  // namespace mosaic::app::client::sync
