// A lookup and its answer, packed. See docs/formats/vocabulary.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "index/vocabulary/plan.h"
#include "storage/lookup.h"

namespace mosaic::index {

// A lookup without its word.
class LookupQuestion {
 public:
  explicit LookupQuestion(const storage::Lookup& lookup);

  std::string_view bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  boost::container::static_vector<char, sizeof(storage::Lookup)> bytes_;
};

std::optional<storage::Lookup> parse_question(Word word, std::string_view bytes);

// What a holder adds to its hits when the word is ending.
struct Redirect {
  // The words to ask next.
  std::vector<Word> successors;
  // Only once the word has retired, and in a message's first answer for it.
  std::vector<Plan> retirements;
};

// `plans` are those by which the word is ending or has retired. A list that is mending counts as cut short.
void append_answer(std::string& out, const storage::Nearest& nearest, const vision::Code& code,
                   std::span<const Plan* const> plans, bool with_plans = false, bool is_mending = false);
// False if the bytes are malformed.
bool parse_answer(std::string_view bytes, storage::Nearest& nearest, Redirect& redirect);

}  // namespace mosaic::index
