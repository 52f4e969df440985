#include "app/client/output.h"

#include <fmt/core.h>
#include <unistd.h>
#include <utf8proc.h>

#include <memory>

#include "app/http/text.h"

namespace mosaic::app::client {
namespace {

std::string normalized(const std::string& text, decltype(&utf8proc_NFC) to_form) {
  const std::unique_ptr<uint8_t, decltype(&std::free)> result(to_form(reinterpret_cast<const uint8_t*>(text.c_str())),
                                                              std::free);
  return result ? reinterpret_cast<const char*>(result.get()) : text;
}

}  // namespace

std::string as_utf8(std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    utf8proc_int32_t character = 0;
    const auto size = utf8proc_iterate(reinterpret_cast<const uint8_t*>(bytes.data()), std::ssize(bytes), &character);
    text += size > 0 ? std::string(bytes.substr(0, size)) : percent_encode(bytes.substr(0, 1));
    bytes.remove_prefix(size > 0 ? size : 1);
  }
  return text;
}

std::string composed(const std::string& text) { return normalized(text, utf8proc_NFC); }
std::string decomposed(const std::string& text) { return normalized(text, utf8proc_NFD); }

std::string printable(std::string_view bytes) {
  const std::string text = as_utf8(bytes);
  std::string safe;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = static_cast<unsigned char>(text[i]);
    const auto next = static_cast<unsigned char>(i + 1 < text.size() ? text[i + 1] : 0);
    if (byte == 0xc2 && next >= 0x80 && next < 0xa0) {
      // U+0080 to U+009F are controls too.
      safe += fmt::format("\\x{:02x}", next);
      ++i;
    } else if (byte < 0x20 || byte == 0x7f) {
      safe += byte == '\n' ? "\\n" : fmt::format("\\x{:02x}", byte);
    } else {
      safe += text[i];
    }
  }
  return safe;
}

std::string shown(const Json& value) { return printable(value.is_string() ? value.get<std::string>() : value.dump()); }

std::string describe_texts(const Json& object, std::initializer_list<std::pair<const char*, const char*>> patterns) {
  std::string line;
  for (const auto& [field, pattern] : patterns) {
    if (const std::string value = object.value(field, ""); !value.empty()) {
      line += (line.empty() ? "" : "  ") + fmt::format(fmt::runtime(pattern), printable(value));
    }
  }
  return line;
}

std::string describe_listing(const Json& listing) {
  const std::string line =
      describe_texts(listing, {{"name", "{}"}, {"title", "\"{}\""}, {"url", "<{}>"}, {"rights", "({})"}});
  return line.empty() ? "(no name)" : line;
}

std::string counted(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

Json describe_error(const std::exception& error) {
  const auto* coded = dynamic_cast<const CommandError*>(&error);
  return {{"error", coded != nullptr ? coded->code : "bad_request"}, {"message", error.what()}};
}

void print_json(const Json& value) { fmt::print("{}\n", value.dump(-1, ' ', false, Json::error_handler_t::replace)); }

void print_table(std::string_view csv) {
  if (isatty(STDOUT_FILENO) == 0) {
    const bool is_ascii = std::ranges::all_of(csv, [](unsigned char byte) { return byte < 0x80; });
    fmt::print("{}{}", is_ascii ? "" : "\ufeff", csv);
    return;
  }
  while (!csv.empty()) {
    fmt::print("{}\n", printable(take_until(csv, "\n")));
  }
}

void print_answer(const PeerOptions& options, const Json& answer, const std::string& text) {
  if (options.json) {
    print_json(answer);
  } else {
    fmt::print("{}", text);
  }
}

}  // namespace mosaic::app::client
