// A listing that is brought back outranks all its copies. So of several backups, only the latest copy may be.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "search/records/absorb_offer.h"

namespace mosaic::search {

// `source` numbers the backup that an item is from.
class LatestListings {
 public:
  void add(const CopiedItem& item, size_t source);
  // Call it after all items have been added. It gives an item for each listing of which this is the best copy, with the
  // texts and withdrawals of all copies merged. The publisher's other names that are live in the same source have
  // empty entries there.
  std::vector<CopiedItem> to_bring_back(const CopiedItem& item, size_t source) const;

 private:
  using Merit = std::tuple<Rank, bool, size_t>;
  static Merit merit_of(const LooseStatement& copy, size_t source) {
    return {copy.rank(), !copy.thumbnail.empty(), source};
  }

  // Those that came with their record.
  struct Copies {
    std::set<size_t> sources;
    Merit best;
  };
  struct Image {
    // Without thumbnails.
    LooseStatements merged;
    std::map<std::string, Copies, std::less<>> copies;
  };

  std::map<ImageId, Image> images_;
};

}  // namespace mosaic::search
