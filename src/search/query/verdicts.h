// Decides what each candidate is to the query, by comparing the two images whole. So a score does not depend on what
// was pruned, on the vocabulary or on the size of the collection.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/query/query.h"
#include "search/query/standing.h"
#include "vision/geometry.h"
#include "vision/likeness.h"

namespace mosaic::search {

struct QueryImage {
  ImageId id;
  Body body;
  // Those that the codes were made from. None if the body is a record's, whose codes are in the order of their
  // ordinals.
  std::vector<vision::Descriptor> descriptors;
  // In pixels. Zero if unknown.
  uint32_t width = 0;
  uint32_t height = 0;
  // The body is that of a region only.
  bool cropped = false;

  vision::CodedPicture coded() const {
    return {body.codes, body.keypoints, cropped ? 0 : width, cropped ? 0 : height, body.insets};
  }
};

// In fractions of a picture of this size in pixels. One of unknown size counts as square.
Region region_of(vision::Area area, uint32_t width, uint32_t height);

double total_weight(std::span<const vision::CodeMatch> matches);

class Verdicts {
 public:
  struct Compared {
    // The query's descriptors that it has, and how near. They say nothing of the image's own.
    std::vector<vision::Likeness> pairs() const;

    Record record;
    // Where both images have keypoints. Otherwise `matches` are the evidence.
    std::optional<vision::Evidence> geometry;
    std::vector<vision::CodeMatch> matches;
    // Its own, if those make it at least `similar`.
    std::vector<vision::Code> codes;
    // It differs from the query in one descriptor at most, as far as codes can tell.
    bool is_twin = false;
    float distinct_votes = 0;
    // So much of the matches' weight counts for a likeness, but not for a copy.
    double overlay_weight = 0;
  };

  // `query` must outlive this.
  explicit Verdicts(const QueryImage& query) : query_(query) {}

  // Takes a live record, with its body unless it is the query's own. Any thread may call it.
  static Compared compare(const QueryImage& query, Record record);
  // Returns `unlike`, `overlay` or `convincing`.
  Standing standing_of(const Compared& compared) const;
  // The same, and it may become a result.
  Standing add(Compared compared);
  // Says how far a record's hits stood out among all that the index holds. The most that was said counts.
  void set_distinct_votes(dht::Key image, float votes);

  // The identical image and the twins, which come before all others.
  size_t count_unbeatable() const;
  // Those that no image can beat which has only this share of the query. With keypoints, a small crop can beat all but
  // the unbeatable.
  size_t count_above_any_part(double share) const;
  // The images that `results` would call identical or copies, sorted.
  std::vector<dht::Key> copies() const;
  // Best first, without the records that are unlike the query.
  std::vector<SearchResult> results() &&;

 private:
  // For each of the query's descriptors, how many images match it. Those that were compared by geometry do not count.
  std::vector<uint16_t> count_sharers() const;
  void weigh_overlays();
  std::optional<SearchResult> judge_by_geometry(const Compared& compared) const;
  std::optional<SearchResult> judge_by_codes(const Compared& compared) const;
  // Puts a twin before every other image, whatever else was found of it.
  SearchResult judge_twin(const Compared& compared, const std::optional<SearchResult>& otherwise) const;

  const QueryImage& query_;
  std::vector<Compared> compared_;
};

}  // namespace mosaic::search
