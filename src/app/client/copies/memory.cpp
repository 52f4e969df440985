#include "app/client/copies/memory.h"

#include <fmt/format.h>

#include <ctime>

#include "app/http/text.h"
#include "app/peer/secret_files.h"
#include "runtime/hash.h"

namespace mosaic::app::client::copies {
namespace {

constexpr std::time_t kResumesWithinS = std::time_t{12} * 60 * 60;

// A rename makes no match new, except of one image under two of the user's own names.
std::string line_of(const Match& match) {
  std::array<std::string, 2> images{match.listing["id"], match.copy["id"]};
  std::string names;
  if (match.is_duplicate()) {
    std::ranges::sort(images);
    names = images[0] == images[1] ? match.listing["name"].dump() + match.copy["name"].dump() : "";
  }
  return fmt::format("{} {} {:016x} {}", images[0], images[1], hash64(names),
                     match.copy["publisher"].get<std::string>());
}

std::string line_of_overflow(std::string_view image) { return fmt::format("{0} {0} overflows", image); }

}  // namespace

Checkpoint::Checkpoint(std::string_view purpose)
    : path_(user_state_folder() / "copies" / fmt::format("unfinished-{:016x}", hash64(purpose))) {
  std::ifstream earlier(path_);
  std::string image;
  for (std::time_t searched = 0; earlier >> searched >> image;) {
    if (std::abs(std::time(nullptr) - searched) < kResumesWithinS) {
      cleared_.insert(image);
    }
  }
  std::filesystem::create_directories(path_.parent_path());
  file_.open(path_, cleared_.empty() ? std::ios::trunc : std::ios::app);
}

void Checkpoint::note_cleared(const std::string& image) {
  file_ << std::time(nullptr) << ' ' << image << '\n' << std::flush;
}

void Checkpoint::finish() { std::filesystem::remove(path_); }

Reported::Reported(const std::string& publisher)
    : publisher_(publisher),
      path_(user_state_folder() / "copies" / fmt::format("reported-{:016x}", hash64(publisher))) {
  std::ifstream file(path_);
  for (std::string line; std::getline(file >> std::ws, line);) {
    lines_.insert(line);
  }
}

bool Reported::contains(const Match& match) const { return lines_.contains(line_of(match)); }

bool Reported::knows_of_overflow(const std::string& image) const { return lines_.contains(line_of_overflow(image)); }

void Reported::save(const std::vector<Match>& matches, const std::set<std::string>& overflowing,
                    const std::function<bool(const std::string&, bool)>& was_looked_for) const {
  std::set<std::string> lines = lines_;
  std::erase_if(lines, [&](std::string_view line) {
    const bool is_duplicate = line.ends_with(publisher_);
    const std::string image(take_until(line, " "));
    const std::string copy(take_until(line, " "));
    return was_looked_for(image, is_duplicate) && was_looked_for(copy, is_duplicate);
  });
  for (const Match& match : matches) {
    lines.insert(line_of(match));
  }
  std::ranges::transform(overflowing, std::inserter(lines, lines.end()), line_of_overflow);
  write_secret(path_, fmt::format("{}", fmt::join(lines, "\n")));
}

}  // namespace mosaic::app::client::copies
