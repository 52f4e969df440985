#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "dht/reads/reads.h"
#include "storage/lookup.h"

namespace mosaic::index {

class Index;
class SharedVocabulary;

// One search's lookups, inside the search's own read session. A lookup follows handovers and stripes, and is answered
// only when every word that may hold its postings has answered.
//
// The session's handler must pass every answer whose tag this class `owns` to `on_read`. Then all lookups have ended
// when the session has finished.
class Lookups {
 public:
  // Runs exactly once for each lookup, never inside `add`, with null if it failed. It may add lookups.
  using Handler = std::function<void(uint32_t lookup, const storage::Nearest* answer)>;

  Lookups(Index& index, dht::ReadSession& session, Handler on_end);

  void reserve(size_t lookups);
  // Lookups are numbered from zero. `lookup.word` is a word of `Vocabulary::quantize`, best or second.
  uint32_t add(const storage::Lookup& lookup);

  static bool owns(uint64_t tag) { return (tag & kTagBit) != 0; }
  void on_read(uint64_t tag, std::optional<std::string_view> answer);

 private:
  static constexpr uint64_t kTagBit = uint64_t{1} << 63;

  // Apart from the rest of a lookup, since every answer finds the caches cold.
  struct Progress {
    uint16_t reads_sent = 0;
    uint16_t reads_waiting = 0;
    bool failed = false;
  };

  // Of a lookup that takes several reads.
  struct Gathering {
    // Only once it has an answer, since it is large.
    std::unique_ptr<storage::Nearest> nearest;
    // Later lookups that are the same as this one, and share its answer.
    std::vector<uint32_t> twins;
  };

  // Asks the words that stand for `word` now, and any `others`.
  void ask(uint32_t number, dht::Key word, std::vector<dht::Key> others = {});

  SharedVocabulary& vocabulary_;
  dht::ReadSession& session_;
  Handler on_end_;
  // By number.
  std::vector<storage::Lookup> lookups_;
  std::vector<Progress> progress_;
  std::map<uint32_t, Gathering> gatherings_;
  std::vector<dht::Key> words_;
};

}  // namespace mosaic::index
