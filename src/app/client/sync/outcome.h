// What a sync has done for one file, and how that is reported.
#pragma once

#include "app/client/sync/selection.h"
#include "app/client/sync/survey.h"

namespace mosaic::app::client::sync {

// The listings that lose a text by this write, because the command gives another. REQUIRES: it has not been made.
std::vector<Entry> overwritten_by(const Write& write, const File& file, const Survey& survey);

class Outcome {
 public:
  // REQUIRES: the survey does not show the write yet.
  void add(const Write& write, const File& file, const Survey& survey);
  // The file's entry in the command's JSON, but for its doubts.
  Json describe(const File& file, const Survey& survey, const PublishOptions& options) const;

 private:
  void describe_changes(const File& file, const Survey& survey, const PublishOptions& options, Json& result) const;

  bool has_changed_ = false;
  std::set<size_t> cleared_texts_;
  std::vector<std::pair<Write::Cause, Entry>> ended_;
};

// Its id, name and texts. REQUIRES: it is live.
Json describe_entry(const Entry& entry);
// The lines that stand for a file's result when no JSON is wanted.
std::string lines_for(const Json& result);

}  // namespace mosaic::app::client::sync
