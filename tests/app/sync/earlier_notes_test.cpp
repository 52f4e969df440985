// Plans from the notes that version 0.5.0 leaves.
#include <gtest/gtest.h>

#include "tests/app/sync/world.h"

namespace mosaic::app::client::sync {
namespace {

TEST(EarlierNotes, ADeletedFileGetsItsTextsThoughItOnceHadAnotherName) {
  const Collection folder{2};
  const Texts texts{"The Oak", "", "InC"};
  const Key deleted{tag_of("oak"), Picture{.work = 1}.id()};
  const Key interim{tag_of("box/oak"), deleted.image};
  for (const auto& [name, scan] : {std::pair{"renamed", 0U}, {"oak", 1U}}) {
    Holdings holdings;
    holdings.note(deleted, {.collection = folder, .since = 1, .pages = 1, .is_gone = true, .texts_when_gone = texts});
    holdings.note(interim, {.collection = folder, .since = 2, .pages = 1, .is_moving = true});
    holdings.end(deleted, Ending::replaced);
    holdings.end(interim, Ending::replaced);
    File file;
    file.name = name;
    file.collection = folder;
    file.pages = {{.id = Picture{.work = 1, .scan = scan}.id()}};
    World looks;
    sync::Run run;
    // The first sync breaks off after its notes.
    for (run.number = 5; run.number <= 6; ++run.number) {
      const Stage writes = make_plan({&file, 1}, holdings, run, looks).stages.at(0);
      EXPECT_EQ(writes.back().listing.texts, texts) << name << " in run " << run.number;
      for (const Write& write : std::span(writes).first(writes.size() - 1)) {
        write.apply_to(holdings);
      }
    }
  }
}

TEST(EarlierNotes, TwinsTakeTheirOwnTextsToANewId) {
  const ImageId former = Picture{.work = 1}.id();
  const ImageId present = Picture{.work = 1, .scan = 1}.id();
  Holdings holdings;
  std::vector<File> files;
  for (const char* name : {"one", "other"}) {
    File& file = files.emplace_back();
    file.name = name;
    file.collection = Collection{2};
    file.pages = {{.id = present, .former_ids = {former}}};
    holdings.note({tag_of(name), former},
                  {.collection = file.collection, .since = 1, .pages = 1, .features_version = 4});
    holdings.put({tag_of(name), former}, {.name = name, .texts = {name, "", ""}});
  }
  World looks;
  sync::Run run;
  run.number = 2;
  run.is_of_unread_file = [](const Entry&) { return false; };
  const Plan plan = make_plan(files, holdings, run, looks);
  for (const Stage& stage : plan.stages) {
    std::ranges::for_each(stage, [&](const Write& write) { write.apply_to(holdings); });
  }
  for (const File& file : files) {
    EXPECT_EQ(holdings.at({tag_of(file.name), present}).live.value_or(Listing()).texts[0], file.name);
    EXPECT_FALSE(holdings.at({tag_of(file.name), former}).live);
  }
}

}  // namespace
}  // namespace mosaic::app::client::sync
