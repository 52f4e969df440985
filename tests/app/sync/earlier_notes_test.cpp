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

}  // namespace
}  // namespace mosaic::app::client::sync
