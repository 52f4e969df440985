// What one run of `mosaic copies` leaves for the next. Losing it costs time or repeats a match, and never hides one.
#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <set>

#include "app/client/copies/matches.h"

namespace mosaic::app::client::copies {

// The images for which an unfinished run has found nothing. The others are searched again, so that no listing is shown
// after its removal.
class Checkpoint {
 public:
  // Only a run with the same `purpose` resumes.
  explicit Checkpoint(std::string_view purpose);

  bool is_cleared(const std::string& image) const { return cleared_.contains(image); }
  void note_cleared(const std::string& image);
  void finish();

 private:
  std::filesystem::path path_;
  std::set<std::string> cleared_;
  std::ofstream file_;
};

// The matches that a publisher has been shown.
class Reported {
 public:
  explicit Reported(const std::string& publisher);

  bool contains(const Match& match) const;
  // Whether it has been told that the image has more copies than an answer holds.
  bool knows_of_overflow(const std::string& image) const;
  // Adds these, and forgets earlier ones that this run would have found again, so that a copy that returns is new.
  void save(const std::vector<Match>& matches, const std::set<std::string>& overflowing,
            const std::function<bool(const std::string& image, bool is_duplicate)>& was_looked_for) const;

 private:
  std::string publisher_;
  std::filesystem::path path_;
  std::set<std::string> lines_;
};

}  // namespace mosaic::app::client::copies
