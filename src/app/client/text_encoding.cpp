#include "app/client/text_encoding.h"

#include <fmt/core.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <stdexcept>

#include "app/client/output.h"
#include "app/http/text.h"

namespace mosaic::app::client {
namespace {

// Programs that say Shift JIS mean Windows' kind. iconv's own has no tilde and no backslash.
std::string as_commonly_meant(const std::string& encoding) {
  static constexpr std::array kShiftJis{"shift_jis", "shift-jis", "sjis", "ms_kanji", "csshiftjis"};
  return std::ranges::count(kShiftJis, lower_case(encoding)) > 0 ? "CP932" : encoding;
}

// Windows has quotes, dashes and letters where the ISO encodings have U+0080 to U+009F, which no text uses.
void require_no_upper_controls(std::string_view text, const std::string& encoding) {
  const auto control = std::ranges::adjacent_find(
      text, [](unsigned char first, unsigned char second) { return first == 0xc2 && second < 0xa0; });
  if (control != text.end()) {
    throw std::runtime_error(
        fmt::format("line {} has a control character if it is read as {}. Save the sheet as \"CSV UTF-8\", or give "
                    "Windows' own --encoding, such as windows-1252",
                    1 + std::count(text.begin(), control, '\n'), encoding));
  }
}

// Sheets that were joined, or rows that another program added, may each have an encoding of their own.
void require_no_utf8_lines(std::string_view bytes, const std::string& encoding) {
  for (size_t begin = 0, end = 0; begin < bytes.size(); begin = end + 1) {
    end = std::min(bytes.find_first_of("\r\n", begin), bytes.size());
    const std::string line(bytes.substr(begin, end - begin));
    if (std::ranges::any_of(line, [](unsigned char byte) { return byte >= 0x80; }) && as_utf8(line) == line) {
      throw std::runtime_error(
          fmt::format("line {0} is \"{1:.200}\" in UTF-8, and \"{2:.200}\" in {3}. If the whole sheet is in {3}, add "
                      "--only-encoding. Otherwise correct the rows, and save it as \"CSV UTF-8\"",
                      1 + std::ranges::count(bytes.substr(0, begin), '\n'), line, to_utf8(line, encoding), encoding));
    }
  }
}

}  // namespace

std::string to_utf8(std::string bytes, const std::string& encoding) {
  iconv_t opened = iconv_open("UTF-8", as_commonly_meant(encoding).c_str());
  if (reinterpret_cast<intptr_t>(opened) == -1) {
    throw std::runtime_error(fmt::format("\"{}\" is not an encoding; `iconv --list` names them", encoding));
  }
  const std::unique_ptr<void, decltype(&iconv_close)> converter(opened, iconv_close);
  std::string text(3 * bytes.size(), '\0');
  char* from = bytes.data();
  char* to = text.data();
  size_t unread = bytes.size();
  size_t room = text.size();
  // Some converters hold back a letter until they see whether an accent follows. The second call lets it go.
  const bool is_whole =
      iconv(opened, &from, &unread, &to, &room) != SIZE_MAX && iconv(opened, nullptr, nullptr, &to, &room) != SIZE_MAX;
  text.resize(text.size() - room);
  if (const size_t bad = std::min(text.find('\0'), text.size()); !is_whole || bad < text.size()) {
    throw std::runtime_error(
        fmt::format("line {} {} {} text. Save the sheet as \"CSV UTF-8\", or give its --encoding, such as "
                    "windows-1252 or utf-16",
                    1 + std::count(text.begin(), text.begin() + bad, '\n'),
                    bad < text.size() ? "has a NUL character, which is not" : "is not", encoding));
  }
  return text;
}

std::string decode_sheet(const std::string& bytes, const std::string& encoding, bool is_only_encoding) {
  std::string text = to_utf8(bytes, encoding);
  // Nearly any bytes pass for a one-byte encoding, but hardly any text of one passes for UTF-8.
  if (text != bytes && bytes.find('\0') == std::string::npos) {
    if (!is_only_encoding && text.size() > bytes.size() && as_utf8(bytes) == bytes) {
      throw std::runtime_error(fmt::format(
          "it is UTF-8 text, and not {0}; leave out --encoding, or add --only-encoding if it is {0} after all",
          encoding));
    }
    if (!is_only_encoding) {
      require_no_utf8_lines(bytes, encoding);
    }
    require_no_upper_controls(text, encoding);
  }
  return text;
}

}  // namespace mosaic::app::client
