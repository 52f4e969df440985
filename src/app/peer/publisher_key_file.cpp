#include "app/peer/publisher_key_file.h"

#include <fmt/format.h>

#include <fstream>
#include <stdexcept>

#include "app/peer/secret_files.h"
#include "app/shell_word.h"
#include "search/hex.h"

namespace mosaic::app {

namespace fs = std::filesystem;

namespace {

bool holds(const fs::path& file, const std::string& publisher) {
  try {
    return publisher_in(file) == publisher;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Says that a key was in use here, to a peer whose data folder is new. It is empty, so a full disk still takes it.
fs::path use_mark_of(const fs::path& file) { return file.string() + ".in-use"; }

void require_earlier_key(const fs::path& file, const Membership& membership) {
  const std::optional<KnownPublisher>& known = membership.publisher;
  // Looked at first, since a peer that starts beside this one makes the key and then the mark.
  const bool had_key = membership.joined || fs::exists(use_mark_of(file));
  const std::string found = publisher_in(file);
  // New folders, and those of 0.4.0, do not say which key they had.
  const bool is_safe =
      !known ? !found.empty() || !had_key
             : found == known->id || (!found.empty() && (holds(known->key_file, known->id) ||
                                                         holds(replaced_key_file(file, known->id), known->id)));
  if (!is_safe) {
    throw std::runtime_error(fmt::format(
        "{} {}, and only the publisher key that this peer had{} can change or remove its listings. Restore that with "
        "`mosaic key import COPY --publisher-key {}`, or give it up with --new-publisher",
        file.string(), found.empty() ? "is missing" : "holds another key",
        known ? fmt::format(" ({:.16}, in {})", known->id, known->key_file.string()) : "", shell_word(file.string())));
  }
}

}  // namespace

std::optional<search::PublisherSeed> read_publisher_key(const fs::path& file) {
  const std::optional<std::string> line = read_secret(file);
  const auto seed = line ? search::from_hex<search::PublisherSeed>(*line) : std::nullopt;
  if (line && !seed) {
    throw std::runtime_error(file.string() + " is not a publisher key, which is 64 hexadecimal digits");
  }
  return seed;
}

std::string publisher_of(const search::PublisherSeed& seed) {
  return search::to_hex(bytes_of(search::PublisherKey(seed).id()));
}

std::string publisher_in(const fs::path& file) {
  const std::optional<search::PublisherSeed> seed = read_publisher_key(file);
  return seed ? publisher_of(*seed) : "";
}

fs::path replaced_key_file(const fs::path& file, const std::string& publisher) {
  return fmt::format("{}.{:.16}", file.string(), publisher);
}

search::PublisherSeed choose_publisher_key(const fs::path& given, bool may_change, Membership& membership, Log& log) {
  const std::optional<KnownPublisher> known = membership.publisher;
  // The default follows the home folder, which `sudo` changes.
  const bool stays = given.empty() && known && !may_change && holds(known->key_file, known->id);
  const fs::path file = fs::absolute(stays ? known->key_file : given.empty() ? default_publisher_key_file() : given);
  if (!may_change) {
    require_earlier_key(file, membership);
  }
  if (!fs::exists(file)) {
    read_or_make_secret(file);
    log.warn(fmt::format(
        "made a new publisher key in {}. Keep a copy. If you had a key before, restore it with `mosaic key import`",
        file.string()));
  }
  const search::PublisherSeed seed = read_publisher_key(file).value();
  // A key in a read-only folder goes unmarked, but no new one can be made there either.
  std::ofstream(use_mark_of(file), std::ios::app).close();
  membership.publisher = {publisher_of(seed), file};
  if (known && known->id != membership.publisher->id) {
    log.warn(
        fmt::format("now publishing as {}; the earlier listings stay with {}", membership.publisher->id, known->id));
  }
  return seed;
}

}  // namespace mosaic::app
