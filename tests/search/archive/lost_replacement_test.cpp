#include "search/records/catalogue_entry.h"
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

// A replacement first ends a listing just above its version, and only then at one of the present epoch.
TEST(LostTexts, UndoNoReplacementThatHasTakenOnlyItsFirstStep) {
  BackedUpNetwork old;
  const auto texts_without_record = [&](const char* title) {
    old.world.run_for(1s);
    old.add(1, {.name = "a", .title = title});
    Backup backup = old.back_up();
    std::erase_if(backup,
                  [](const CopiedItem& item) { return (*item.entries.begin()).name[0] == layout::kListingKind; });
    return backup;
  };
  const Backup earlier = texts_without_record("earlier");
  const Backup later = texts_without_record("later");
  BackedUpNetwork fresh(2);
  fresh.restore(earlier);
  const CatalogueItem lost = fresh.list(kOurs).at(0);
  ASSERT_TRUE(is_without_record(lost.version));

  const auto slot = layout::Slot::of(fresh.node(kOurs).publisher().id(), "a");
  dht::Batch ending;
  ending.add({layout::catalogue_key(lost.id, slot),
              layout::catalogue_name(layout::kCatalogueKind, lost.id, slot),
              dht::just_after(lost.version),
              {}});
  ASSERT_EQ(fresh.world.run(fresh.node(kOurs).dht().write(ending, {.deadline = fresh.soon()})).status,
            dht::WriteResult::Status::saved);
  ASSERT_EQ(fresh.catalogue(), BackedUpNetwork::Texts());
  fresh.restore(later);
  EXPECT_EQ(fresh.catalogue(), BackedUpNetwork::Texts());
}

}  // namespace
}  // namespace mosaic::search
