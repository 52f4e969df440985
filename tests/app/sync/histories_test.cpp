// Random and exhaustive histories of files, edits, removals and syncs. World holds the promises.
#include <gtest/gtest.h>

#include <algorithm>

#include "app/user_folders.h"
#include "tests/app/sync/world.h"

namespace mosaic::app::client::sync {
namespace {

uint32_t setting(const char* variable, const char* usual) {
  return std::stoi(environment_value(variable).value_or(usual));
}

Action random_action(std::mt19937& chance, bool has_earlier_versions) {
  using enum Verb;
  std::vector verbs{
      create, create_document, rescan,  rescan,  rescan_elsewhere, rot,         cut,         move, move, copy,
      swap,   erase,           entitle, entitle, withdraw,         remove_name, remove_image};
  verbs.insert(verbs.end(), has_earlier_versions ? 1 : 0, sync_as_earlier_version);
  verbs.insert(verbs.end(), 8, sync);
  const auto percent = [&](uint32_t odds) { return chance() % 100 < odds; };
  const uint32_t name = chance() % 4;
  Action action{.verb = verbs[chance() % verbs.size()],
                .folder = percent(25) ? 1 : 0,
                .name = std::to_string(1 + name),
                .other_name = std::to_string(1 + (name + 1 + chance() % 3) % 4)};
  action.other_folder = percent(17) ? 1 - action.folder : action.folder;
  if (action.verb == sync) {
    action.replace = percent(60);
    action.alone = percent(10);
    action.force = percent(3);
    action.has_chosen_names = percent(20);
    action.no_thumbnails = percent(5);
    action.gives_text = percent(15);
    action.most_writes = percent(20) ? chance() % 8 : SIZE_MAX;
  }
  return action;
}

testing::AssertionResult keeps_promises(World& world, const Action& action) {
  try {
    world.take(action);
    return testing::AssertionSuccess();
  } catch (const BrokenPromise& broken) {
    return testing::AssertionFailure() << broken.what() << ", after:" << world.story();
  }
}

TEST(SyncHistories, RandomOnesKeepEveryPromise) {
  std::set<Doubt::Kind> doubts;
  for (uint32_t seed = 0, seeds = setting("MOSAIC_SYNC_HISTORIES", "30000"); seed < seeds; ++seed) {
    std::mt19937 chance(seed);
    World world(seed % 2 == 0, seed);
    for (uint32_t step = 0; step < 30; ++step) {
      ASSERT_TRUE(keeps_promises(world, random_action(chance, seed % 4 > 1))) << "seed " << seed;
    }
    doubts.insert(world.doubts_seen().begin(), world.doubts_seen().end());
  }
  // The model has no manifest's columns, no URLs and no --delete.
  EXPECT_EQ(doubts.size(), 13);
}

// The last action is a sync.
testing::AssertionResult all_keep_promises(const World& world, uint32_t depth) {
  using enum Verb;
  static const std::vector<Action> kActions{{.verb = create},
                                            {.verb = rescan},
                                            {.verb = rescan_elsewhere, .other_name = "3"},
                                            {.verb = rot},
                                            {.verb = erase},
                                            {.verb = move, .other_name = "3"},
                                            {.verb = move, .name = "3", .other_name = "1"},
                                            {.verb = move},
                                            {.verb = move, .other_folder = 1, .other_name = "1"},
                                            {.verb = copy, .other_name = "3"},
                                            {.verb = copy},
                                            {.verb = swap},
                                            {.verb = entitle, .name = "3"},
                                            {.verb = withdraw},
                                            {.verb = remove_name},
                                            {.verb = remove_image, .name = "3"},
                                            {.verb = sync_as_earlier_version},
                                            {.verb = sync},
                                            {.verb = sync, .replace = true},
                                            {.verb = sync, .folder = 1, .replace = true},
                                            {.verb = sync, .replace = true, .alone = true}};
  for (const Action& action : kActions) {
    if (depth > 1 || (depth == 1 && action.verb == sync)) {
      World next = world;
      const testing::AssertionResult first = keeps_promises(next, action);
      if (testing::AssertionResult result = first ? all_keep_promises(next, depth - 1) : first; !result) {
        return result;
      }
    }
  }
  return testing::AssertionSuccess();
}

TEST(SyncHistories, AllShortOnesKeepEveryPromise) {
  EXPECT_TRUE(all_keep_promises(World(), setting("MOSAIC_SYNC_DEPTH", "5")));
}

}  // namespace
}  // namespace mosaic::app::client::sync
