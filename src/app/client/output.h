// What commands print.
#pragma once

#include <string>
#include <string_view>

#include "app/client/peer_client.h"

namespace mosaic::app::client {

// Spells each byte that is no part of a UTF-8 character as in a URL, so "caf\xe9" gives "caf%E9".
std::string as_utf8(std::string_view bytes);
// Spells each accented letter one way. Names from a Mac have a letter and an accent where typed text has one character.
std::string composed(const std::string& text);
// The other way.
std::string decomposed(const std::string& text);
// Strangers write titles, so control characters are spelled out and never reach the terminal.
std::string printable(std::string_view bytes);
// A string without its quotes, or any other value as JSON, made printable.
std::string shown(const Json& value);
// Those of the object's fields that are not empty, each in its pattern, on one line.
std::string describe_texts(const Json& object, std::initializer_list<std::pair<const char*, const char*>> patterns);
// The name, title, link and rights that are not empty, on one line.
std::string describe_listing(const Json& listing);
// "1 file", "2 files".
std::string counted(size_t count, std::string_view noun);
// Its "error" and "message". What has no code of its own is a "bad_request".
Json describe_error(const std::exception& error);
void print_json(const Json& value);
// A file gets the byte-order mark by which spreadsheets know UTF-8, and a terminal no control characters.
void print_table(std::string_view csv);
// The answer if JSON is wanted, or else the text.
void print_answer(const PeerOptions& options, const Json& answer, const std::string& text);

}  // namespace mosaic::app::client
