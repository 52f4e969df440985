#pragma once

#include <map>
#include <set>

#include "search/archive/restorer.h"
#include "search/forks/notices.h"
#include "search/forks/set_aside.h"
#include "search/forks/traces.h"

namespace mosaic::search {

// Sees to it that no fork discards a record. It sets each overruled copy aside before that is deleted, and hands in
// what this run or an earlier one has set aside. A file goes only once the network has acknowledged all of it, and
// every step may be repeated, so a crash costs only time.
class HandIn {
 public:
  // Throws UnreadableFile.
  HandIn(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, Restorer& restorer, Traces& traces,
         HandInNotices& notices);
  ~HandIn();

  bool is_pending() const;
  // For the operator, while the folder has a file of records of which only a part could be handed in.
  std::optional<std::string> damage() const;

 private:
  void review();
  Task<> set_aside_overruled_copies();
  Task<bool> set_aside_and_drop(dht::Range piece);
  std::optional<SetAsideFile> next_file(SetAsideFile::Kind kind) const;
  Task<> hand_in_files(SetAsideFile::Kind kind);
  Task<> forget_flaw_once_deleted(std::string name);
  // These return what is wrong with the file, if anything is.
  Task<std::optional<std::string>> hand_in_records(std::string_view file, uint64_t number);
  Task<std::optional<std::string>> hand_in_traces(std::string_view file);
  // Empties the item, unless the network has left some of it undecided or refused.
  Task<> absorb(CopiedItem* item, Absorbed* total);

  Runtime& runtime_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  Restorer& restorer_;
  Traces& traces_;
  HandInNotices& notices_;
  std::set<SetAsideFile> files_;
  // By the files' names. They are no longer announced, since waiting would bring no more of them.
  std::map<std::string, std::string> flaws_;
  Timer review_soon_;
  TaskScope setting_aside_;
  // Traces wait for their range's repair, and records must not wait for that.
  TaskScope handing_in_records_;
  TaskScope handing_in_traces_;
  TaskScope watching_;
};

}  // namespace mosaic::search
