#include "bench/density/dense_search.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <set>

#include "runtime/hash.h"
#include "search/query/shortlist.h"

namespace mosaic::bench {
namespace {

// A streamed stranger's key is its number.
constexpr dht::Key kOriginal{uint64_t{1} << 60};
constexpr dht::Key kLightCopy{uint64_t{1} << 61};
constexpr uint64_t kFirstDrawnKey = uint64_t{1} << 40;
// The light copy has every so manyth descriptor of the query.
constexpr size_t kStrideOfLightCopy = 3;

Picture light_copy_of(const Picture& query) {
  Picture copy{.width = query.width, .height = query.height};
  for (size_t i = 0; i < query.body.codes.size(); i += kStrideOfLightCopy) {
    copy.body.codes.push_back(query.body.codes[i]);
    if (!query.body.keypoints.empty()) {
      copy.body.keypoints.push_back(query.body.keypoints[i]);
    }
  }
  return copy;
}

// The code that is `distance` from `target`, on the line from there to `code`.
vision::Code moved_towards(vision::Code code, const vision::Code& target, double distance) {
  // What rounding to levels adds.
  constexpr double kRounding = 12;
  const double share = std::sqrt(std::max(distance - kRounding, 0.0) / std::max(vision::distance(code, target), 1U));
  const auto mix = [share](int from, int to) { return std::lround(std::lerp(to, from, std::min(share, 1.0))); };
  for (size_t i = 0; i < code.size(); ++i) {
    code[i] = mix(code[i] & 0x0f, target[i] & 0x0f) | (mix(code[i] >> 4, target[i] >> 4) << 4);
  }
  return code;
}

// Of a descriptor's neighbours, of which the nearest say most about a denser collection.
double share_in(index::Word word, const Neighbours& neighbours) {
  double weight = 0.25;
  for (size_t rank = 0; rank < neighbours.size(); ++rank) {
    if (neighbours[rank].word == word) {
      weight += rank < 12 ? 1.5 : 0.7;
    }
  }
  return weight / static_cast<double>(neighbours.size() + 1);
}

class DenseSearch {
 public:
  DenseSearch(const Setting& setting, const Copy& copy, const Surroundings& surroundings, const Density* density)
      : setting_(setting),
        copy_(copy),
        surroundings_(surroundings),
        density_(density),
        query_{.id = {dht::Key{UINT64_MAX}, 1},
               .body = copy.query.body,
               .width = copy.query.width,
               .height = copy.query.height} {}

  SearchTally run(const search::SearchOptions& options) && {
    const std::vector<Question> questions = questions_of(copy_, options, setting_.vocabulary);
    std::set<index::Word> words;
    for (const Question& question : questions) {
      findings_.push_back({.descriptor = question.position, .wanted_hits = kHits});
      for (const Question::Lookup& lookup : question.lookups) {
        ++tally_.lookups;
        words.insert(lookup.word);
        if (density_ != nullptr) {
          draw_answer(question, lookup);
        } else {
          scan_whole(question.position, lookup);
        }
      }
      tally_.true_hits +=
          static_cast<double>(std::ranges::count(findings_.back().hits, kOriginal, &storage::Hit::image));
    }
    tally_.words = static_cast<double>(words.size());
    const std::vector<search::SearchResult> results = judge(options);
    for (const search::SearchResult& result : results) {
      const bool is_copy = result.match == search::Match::copy;
      if (result.record.id.key != kOriginal) {
        tally_.false_copies = is_copy ? 1 : tally_.false_copies;
      } else if (&result == results.data()) {
        tally_.found = 1;
        tally_.called_copy = is_copy ? 1 : 0;
      }
    }
    SearchTally tally = tally_;
    add_light_copy(questions);
    tally.found_beside_a_copy = static_cast<double>(std::ranges::count(
        judge(options), kOriginal, [](const search::SearchResult& result) { return result.record.id.key; }));
    return tally;
  }

 private:
  // A stranger that was not streamed. It looks like a real neighbour of the descriptor that met it, only nearer.
  struct Drawn {
    Neighbour like;
    uint16_t position = 0;
    uint16_t distance = 0;
  };

  // Only the original's hits have keypoints: strangers seldom have two hits, let alone four that agree.
  void add_hit(dht::Key image, uint16_t ordinal, uint16_t distance, double background) {
    storage::Hit hit{.image = image, .ordinal = ordinal, .distance = distance};
    if (image == kOriginal && !query_.body.keypoints.empty()) {
      hit.keypoint = copy_.original.body.keypoints[ordinal];
    }
    findings_.back().add({&hit, 1}, static_cast<uint16_t>(std::min<double>(background, vision::kMaxDistance)));
  }

  void add_light_copy(std::span<const Question> questions) {
    const search::Body body = light_copy_of(copy_.query).body;
    const std::vector<index::Word> filed = filed_words(body.codes, setting_.vocabulary);
    for (size_t i = 0; i < questions.size(); ++i) {
      const auto ordinal = static_cast<uint16_t>(questions[i].position / kStrideOfLightCopy);
      if (questions[i].position % kStrideOfLightCopy == 0 &&
          std::ranges::count(questions[i].lookups, filed[ordinal], &Question::Lookup::word) > 0) {
        const storage::Hit hit{.image = kLightCopy,
                               .ordinal = ordinal,
                               .keypoint = body.keypoints.empty() ? vision::Keypoint() : body.keypoints[ordinal]};
        findings_[i].add({&hit, 1}, findings_[i].background);
      }
    }
  }

  void scan_whole(uint16_t position, const Question::Lookup& lookup) {
    constexpr double kBackgroundOverAnchor = 1.6;
    const double background = kBackgroundOverAnchor * std::exp(surroundings_.falloffs[position].anchor);
    if (lookup.truth) {
      add_hit(kOriginal, lookup.truth->ordinal, lookup.truth->distance, background);
    }
    for (const Neighbours* some : {&surroundings_.companions[position], &surroundings_.strangers[position]}) {
      for (const Neighbour& neighbour : *some) {
        if (neighbour.exists() && neighbour.word == lookup.word) {
          add_hit(dht::Key{neighbour.stranger}, neighbour.ordinal, neighbour.distance, background);
        }
      }
    }
  }

  void draw_answer(const Question& question, const Question::Lookup& lookup) {
    const uint16_t position = question.position;
    // The same lookup has the same luck under any plan, so that plans can be compared closely.
    std::mt19937_64 random(hash64(bytes_of(query_.body.codes[position]), static_cast<uint64_t>(lookup.word)));
    const Neighbours& neighbours = surroundings_.strangers[position];
    const Density::Assumptions& assumed = density_->assumptions();
    const double rank = (Outcome::kScaleRank - 0.5) / share_in(lookup.word, neighbours) / assumed.growth;
    const Falloff& falloff = surroundings_.falloffs[position];
    const double log_scale = falloff.log_distance(rank, assumed.bend);
    const double scale = std::exp(log_scale);
    const double stretch = (log_scale - falloff.log_distance(rank / std::numbers::e, assumed.bend)) / density_->slope();

    const Outcome* paired = lookup.truth ? density_->with_truth(lookup.truth->distance, scale, random) : nullptr;
    const Outcome& outcome = paired != nullptr ? *paired : density_->without_truth(random);
    const Outcome::Answer& answer = outcome.answers[question.effort_place];
    const double background = answer.background * scale / outcome.scale;
    tally_.signatures += answer.signatures;
    if (lookup.truth && paired != nullptr && answer.has_truth) {
      add_hit(kOriginal, lookup.truth->ordinal, lookup.truth->distance, background);
    }
    for (const Neighbour& companion : surroundings_.companions[position]) {
      const bool is_here = companion.exists() && companion.word == lookup.word;
      const Outcome* its = is_here ? density_->with_truth(companion.distance, scale, random) : nullptr;
      if (its != nullptr && its->answers[question.effort_place].has_truth) {
        add_hit(dht::Key{companion.stranger}, companion.ordinal, companion.distance, background);
      }
    }
    for (const uint16_t measured : std::span(answer.strangers).first(answer.stranger_count)) {
      const double ratio = measured / double{outcome.scale};
      const auto distance = static_cast<uint16_t>(std::lround(scale * (ratio < 1 ? std::pow(ratio, stretch) : ratio)));
      const Neighbour& like = neighbours[drawn_.size() % kHits];
      add_hit(dht::Key{kFirstDrawnKey + drawn_.size()}, like.ordinal, distance, background);
      drawn_.push_back({like, position, distance});
    }
  }

  Picture picture_of(dht::Key image) const {
    if (image == kLightCopy) {
      return light_copy_of(copy_.query);
    }
    const auto number = static_cast<uint64_t>(image);
    if (image == kOriginal || number < kFirstDrawnKey) {
      return image == kOriginal ? copy_.original : setting_.collection.stranger(number);
    }
    const Drawn& drawn = drawn_[number - kFirstDrawnKey];
    Picture picture = setting_.collection.stranger(drawn.like.stranger);
    vision::Code& code = picture.body.codes[drawn.like.ordinal];
    code = moved_towards(code, query_.body.codes[drawn.position], drawn.distance);
    return picture;
  }

  std::vector<search::SearchResult> judge(const search::SearchOptions& options) {
    const auto candidates = search::count_votes(findings_, query_.body.keypoints, search::Shortlist::kFaintVotes);
    search::Shortlist shortlist(options.k, options.exhaustive,
                                budget_of(copy_, options, setting_.vocabulary).reads_widely);
    search::Verdicts verdicts(query_);
    const auto next_round = [&] {
      const std::vector<dht::Key> images = shortlist.worth_reading(candidates, findings_);
      return images.empty() ? shortlist.take_probes(findings_) : images;
    };
    for (std::vector<dht::Key> images; !(images = next_round()).empty();) {
      for (const dht::Key image : images) {
        const Picture picture = picture_of(image);
        search::Record record{.id = {image, 0},
                              .descriptor_count = static_cast<uint32_t>(picture.body.codes.size()),
                              .width = picture.width,
                              .height = picture.height,
                              .body = picture.body};
        shortlist.set_standing(image, verdicts.add(search::Verdicts::compare(query_, std::move(record))));
        ++tally_.records;
      }
    }
    for (const search::Candidate& candidate : candidates) {
      verdicts.set_distinct_votes(candidate.image, candidate.distinct_votes);
    }
    return std::move(verdicts).results();
  }

  const Setting& setting_;
  const Copy& copy_;
  const Surroundings& surroundings_;
  const Density* density_;
  const search::QueryImage query_;
  std::vector<search::Findings> findings_;
  std::vector<Drawn> drawn_;
  SearchTally tally_;
};

}  // namespace

Density::Density(std::span<const Outcome> outcomes, const Assumptions& assumptions) : assumptions_(assumptions) {
  for (const Outcome& outcome : outcomes) {
    (outcome.has_truth ? pairs_ : others_).push_back(outcome);
    slope_ += outcome.slope / static_cast<double>(outcomes.size());
  }
  std::ranges::stable_sort(pairs_, {}, [this](const Outcome& one) { return farness(one.truth_distance, one.scale); });
}

const Outcome* Density::with_truth(double distance, double scale, std::mt19937_64& random) const {
  constexpr ptrdiff_t kLeastReach = 8;
  constexpr ptrdiff_t kReachShare = 50;
  const auto farness_of = [this](const Outcome& one) { return farness(one.truth_distance, one.scale); };
  const ptrdiff_t count = std::ssize(pairs_);
  const ptrdiff_t place = std::ranges::lower_bound(pairs_, farness(distance, scale), {}, farness_of) - pairs_.begin();
  if (place == count) {
    return nullptr;
  }
  const ptrdiff_t reach = std::min(count / kReachShare, std::max(std::min(place, count - place), kLeastReach));
  return &pairs_[std::clamp(std::uniform_int_distribution(place - reach, place + reach)(random), 0L, count - 1)];
}

SearchTally search_for(const Setting& setting, const Copy& copy, const search::SearchOptions& options,
                       const Surroundings& surroundings, const Density* density) {
  return DenseSearch(setting, copy, surroundings, density).run(options);
}

}  // namespace mosaic::bench
