// Turns the writes of a plan into requests.
#pragma once

#include "app/client/sync/scout.h"

namespace mosaic::app::client::sync {

// It holds only for the version that the survey has read. REQUIRES: the entry is live.
ClientRequest request_to_end(const Entry& entry, const Survey& survey);

// A listing that has been saved under a new name, with these texts of the old one.
struct Move {
  Key from;
  Key to;
  Texts texts;
};

// One file's requests. They throw as PeerClient does.
class Sender {
 public:
  Sender(BatchWorker& worker, Survey& survey, Scout& scout, const Run& run, size_t position, const File& file)
      : worker_(worker), survey_(survey), scout_(scout), run_(run), position_(position), file_(file) {}

  // Those among the writes, and all that must be saved with them. False if one is no longer what the survey says.
  bool send_notes(std::span<const Write> writes);
  // For any other write. Returns false if the listing is no longer what the survey says, which changes nothing, or if
  // one that it continues has been removed, which leaves the write unsent or undone.
  // With `takes_name`, a put also ends whatever has been given its name since.
  bool send(const Write& write, bool takes_name);
  // Those that the write begins.
  std::vector<Move> moves_by(const Write& write) const;
  // Clears the texts under the new name that the survey has since found cleared under the old one.
  void hand_on_clearings(const Move& move);

 private:
  ClientRequest request_for(const Write& write, bool takes_name) const;
  std::vector<Parameter> label_parameters(const Write& write) const;

  BatchWorker& worker_;
  Survey& survey_;
  Scout& scout_;
  const Run& run_;
  const size_t position_;
  const File& file_;
};

}  // namespace mosaic::app::client::sync
