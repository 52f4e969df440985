// Two folders, a network and a user, around the real plan. Every sync is checked against what a sync promises.
#pragma once

#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "app/client/sync/plan.h"
#include "tests/app/sync/picture.h"

namespace mosaic::app::client::sync {

enum class Verb : uint8_t {
  create,
  // A cover that all documents share, and a page of its own.
  create_document,
  rescan,
  rescan_elsewhere,
  rot,
  cut,
  move,
  copy,
  swap,
  erase,
  entitle,
  withdraw,
  remove_name,
  remove_image,
  // It leaves old names, and no notes.
  sync_as_earlier_version,
  sync,
};

struct Action {
  Verb verb{};
  int folder = 0;
  std::string name = "1";
  // Where the file goes.
  int other_folder = 0;
  std::string other_name = "2";

  bool replace = false;
  bool alone = false;
  bool force = false;
  bool has_chosen_names = false;
  bool no_thumbnails = false;
  bool gives_text = false;
  // The sync breaks off after so many writes.
  size_t most_writes = SIZE_MAX;
};

struct BrokenPromise : std::runtime_error {
  using runtime_error::runtime_error;
};

class World final : public PlainLikeness {
 public:
  // Without true looks, a third of all pairs of pictures look alike, and rescans no more often than others.
  explicit World(bool has_true_looks = true, uint32_t seed = 0);

  // Throws BrokenPromise.
  void take(const Action& action);
  const std::string& story() const { return story_; }
  const std::set<Doubt::Kind>& doubts_seen() const { return doubts_seen_; }

  Resemblance compare(ImageId page, ImageId other) override;

 private:
  using Pages = std::vector<Picture>;
  struct Attempt;

  void change_files(const Action& action);
  void change_listings(const Action& action);
  void sync_as_earlier_version(int folder);
  void sync(const Action& action);
  void release_texts_of_whole_documents(const Attempt& sync);
  Attempt attempt(const Action& action, Holdings& holdings, const GivenTexts& given);
  void check_nothing_is_lost(const Attempt& sync, const Holdings& now) const;
  void check_nothing_returns(const Attempt& sync, const Holdings& now) const;
  void check_skips(const Attempt& sync, const Holdings& after);
  void check_advice(const Action& action, const Attempt& sync, Holdings after);

  bool has_true_looks_;
  uint32_t seed_;
  std::minstd_rand chance_;
  // A file without pages cannot be read.
  std::array<std::map<std::string, Pages>, 2> disk_;
  Holdings network_;
  uint32_t clock_ = 0;
  std::map<std::string, uint32_t> work_of_text_;
  // The user has said "yes, this one" to a replacement.
  bool is_overruled_ = false;
  std::string story_;
  std::set<Doubt::Kind> doubts_seen_;
};

}  // namespace mosaic::app::client::sync
