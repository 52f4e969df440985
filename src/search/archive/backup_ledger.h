// A backup reads each key once, so it can miss both a listing that is replaced meanwhile and its successor. A successor
// enters the catalogue before the old listing ends. So nothing is missed once each live entry has its live record.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "search/archive/backup_reader.h"

namespace mosaic::search {

struct DoubtfulName {
  // Of its catalogue entries.
  ExportCursor prefix;
  // Those whose listing has ended since their record was read. They may have another name by now.
  std::set<ImageId> outdated;
};

// What a backup has so far of each listing.
class BackupLedger {
 public:
  // Of `take_doubts`. A name that needs more changes faster than it can be read.
  static constexpr size_t kMostRounds = 50;

  struct Counts {
    size_t listings = 0;
    size_t removals = 0;
    size_t notes = 0;
  };

  void add_page(std::span<const CopiedItem> items);
  // False if it tells nothing new of any listing.
  bool add(const CopiedItem& item);
  // The names to read again and add. Ask after the last page, until there are none.
  // A name is given again only after news of it, so a listing that the network has lost holds nothing up.
  std::vector<DoubtfulName> take_doubts();
  Counts counts() const;

 private:
  // The highest versions.
  struct Seen {
    std::optional<dht::Version> live;
    std::optional<dht::Version> ended;

    bool is_live() const { return live > ended; }
  };
  struct Listing {
    Seen in_record;
    Seen in_catalogue;
    std::optional<dht::Version> lead;

    bool stands() const { return in_record.is_live() && in_record.live > in_catalogue.ended; }
  };

  bool note(const ExportCursor& place, Seen Listing::* where, bool is_live, dht::Version version);
  std::optional<DoubtfulName> doubt_about(const ExportCursor& name) const;

  // By their catalogue entries.
  std::map<ExportCursor, Listing> listings_;
  std::set<ExportCursor> names_with_news_;
  // A page began within their entries, so those are not of one moment.
  std::set<ExportCursor> cut_names_;
  size_t notes_ = 0;
};

// The catalogue entries of a name that is in doubt, and the records of the live and the outdated ones. `read` gives the
// page with that part and `after`, and `is_of_one_publisher` says whether it asks for only one's.
std::vector<CopiedItem> read_name_again(const DoubtfulName& name, bool is_of_one_publisher,
                                        const std::function<BackupPage(const BackupQuery&)>& read);

}  // namespace mosaic::search
