// The publisher key's file. Only that key can remove its listings, so it is never replaced unawares. Failures throw
// std::runtime_error.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "app/peer/membership.h"
#include "runtime/runtime.h"
#include "search/publisher_key.h"

namespace mosaic::app {

// Nothing if there is no such file.
std::optional<search::PublisherSeed> read_publisher_key(const std::filesystem::path& file);
// The public id, in hexadecimal.
std::string publisher_of(const search::PublisherSeed& seed);
// Empty if there is no such file.
std::string publisher_in(const std::filesystem::path& file);
// Where `mosaic key import` keeps the key that it replaces.
std::filesystem::path replaced_key_file(const std::filesystem::path& file, const std::string& publisher);

// The key for a start, which it notes in `membership`. `given` may be empty. Unless `may_change`, a folder that has
// had a key gets no new one, and takes another only while the earlier one is still at hand.
search::PublisherSeed choose_publisher_key(const std::filesystem::path& given, bool may_change, Membership& membership,
                                           Log& log);

}  // namespace mosaic::app
