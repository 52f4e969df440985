#include "search/archive/archive_file.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace mosaic::search {
namespace {

using Flaw = ArchiveReader::Flaw;

std::vector<CopiedItem> three_items() {
  std::vector<CopiedItem> items(3);
  for (uint32_t i = 0; i < items.size(); ++i) {
    items[i].lineage = i;
    items[i].entries.add({dht::Key{i}, "name", dht::Version{2}, "a value with the mark \xf3mos in it"});
  }
  return items;
}

TEST(ArchiveFile, GivesBackItsItems) {
  const std::string file = archive_of(three_items());
  ArchiveReader reader(file);
  EXPECT_EQ(archive_of(reader.rest()), file);
  EXPECT_EQ(reader.flaw(), Flaw::none);
}

TEST(ArchiveFile, IsCutOffWhereverItEndsEarly) {
  const std::string file = archive_of(three_items());
  const size_t item_bytes = ArchiveWriter().add(three_items()[0]).size();
  for (size_t size = 0; size < file.size(); ++size) {
    ArchiveReader reader(std::string_view(file).substr(0, size));
    EXPECT_EQ(reader.rest().size(), (size - std::min(size, ArchiveWriter::begin().size())) / item_bytes) << size;
    EXPECT_EQ(reader.flaw(), Flaw::cut_off) << size;
  }
}

TEST(ArchiveFile, AChangedByteIsNoticedAndCostsOneItemAtMost) {
  const std::string whole = archive_of(three_items());
  for (size_t at = 0; at < whole.size(); ++at) {
    std::string file = whole;
    file[at] ^= 0x10;
    ArchiveReader reader(file);
    const bool is_in_end = at >= whole.size() - ArchiveWriter().end().size();
    EXPECT_EQ(reader.rest().size(), is_in_end || at < ArchiveWriter::begin().size() ? 3 : 2) << at;
    EXPECT_EQ(reader.flaw(), is_in_end ? Flaw::cut_off : Flaw::damaged) << at;
  }
}

TEST(ArchiveFile, AWholeItemThatIsMissingIsNoticed) {
  std::string file = archive_of(three_items());
  file.erase(ArchiveWriter::begin().size(), ArchiveWriter().add(three_items()[0]).size());
  ArchiveReader reader(file);
  EXPECT_EQ(reader.rest().size(), 2);
  EXPECT_EQ(reader.flaw(), Flaw::damaged);
}

TEST(ArchiveFile, OtherFilesAndLaterFormatsGiveNothing) {
  std::string file = archive_of(three_items());
  std::ranges::replace(file, '\xf3', '\xf4');
  ++file[ArchiveWriter::begin().size() - 1];
  EXPECT_EQ(ArchiveReader(file).flaw(), Flaw::newer_format);
  EXPECT_TRUE(ArchiveReader(file).rest().empty());
  file[0] = 'M';
  EXPECT_EQ(ArchiveReader(file).flaw(), Flaw::no_archive);
  EXPECT_TRUE(ArchiveReader(file).rest().empty());
}

}  // namespace
}  // namespace mosaic::search
