#include "index/vocabulary/loops.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "index/vocabulary/vocabulary.h"

namespace mosaic::index {

// Takes away the words that no plan leads to, again and again. Only a loop can leave any.
bool form_a_loop(std::span<const Plan> plans, const Vocabulary& known) {
  struct Retired {
    std::vector<const Plan*> plans;
    size_t ways_in = 0;
  };
  boost::unordered_flat_map<Word, Retired, std::hash<Word>> words;
  for (const Plan& plan : plans) {
    words[plan.word()].plans.push_back(&plan);
  }
  for (const Plan& plan : known.retirements()) {
    words[plan.word()].plans.push_back(&plan);
  }
  const auto for_each_retired_successor = [&words](const Retired& word, const auto& visit) {
    for (const Plan* plan : word.plans) {
      for (size_t index = 0; index < plan->fanout(); ++index) {
        if (const auto successor = words.find(plan->successor(index)); successor != words.end()) {
          visit(successor->second);
        }
      }
    }
  };

  for (const auto& [word, retired] : words) {
    for_each_retired_successor(retired, [](Retired& successor) { ++successor.ways_in; });
  }
  std::vector<const Retired*> unreached;
  for (const auto& [word, retired] : words) {
    if (retired.ways_in == 0) {
      unreached.push_back(&retired);
    }
  }
  for (size_t taken = 0; taken < unreached.size(); ++taken) {
    for_each_retired_successor(*unreached[taken], [&unreached](Retired& successor) {
      if (--successor.ways_in == 0) {
        unreached.push_back(&successor);
      }
    });
  }
  return unreached.size() < words.size();
}

}  // namespace mosaic::index
