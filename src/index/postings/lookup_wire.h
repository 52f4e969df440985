// A lookup and its answer, packed. See docs/formats/vocabulary.md.
#pragma once

#include <boost/container/small_vector.hpp>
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
  boost::container::small_vector<char, sizeof(storage::Lookup)> bytes_;
};

std::optional<storage::Lookup> parse_question(Word word, std::string_view bytes);

// What a holder adds to its hits when the word is ending.
struct Redirect {
  // The words to ask next.
  std::vector<Word> successors;
  // The hits come from the word's whole list, so nothing that the handover has copied need be found again.
  bool keeps_list = false;
  // Only once the word has retired, and in a message's first answer for it.
  std::vector<Plan> retirements;
};

struct AnswerMarks {
  bool with_plans = false;
  bool keeps_list = false;
  // The list then counts as cut short.
  bool is_mending = false;
};

// `plans` are those by which the word is ending or has retired.
void append_answer(std::string& out, const storage::Nearest& nearest, const storage::Lookup& lookup,
                   std::span<const Plan* const> plans, AnswerMarks marks = {});
// False if the bytes are malformed.
bool parse_answer(std::string_view bytes, storage::Nearest& nearest, Redirect& redirect);

}  // namespace mosaic::index
