#include "app/http/parameters.h"

#include <fmt/format.h>

#include <boost/beast/websocket/detail/utf8_checker.hpp>
#include <charconv>

#include "search/hex.h"

namespace mosaic::app {

namespace {

std::optional<std::string> percent_decoded(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      decoded += text[i] == '+' ? ' ' : text[i];
    } else if (const std::optional<char> byte = search::from_hex<char>(text.substr(i + 1, 2))) {
      decoded += *byte;
      i += 2;
    } else {
      return std::nullopt;
    }
  }
  return decoded;
}

bool is_text(std::string_view bytes) {
  return bytes.find('\0') == std::string_view::npos &&
         boost::beast::websocket::detail::check_utf8(bytes.data(), bytes.size());
}

bool lists(std::string_view names, std::string_view name) {
  while (!names.empty()) {
    if (take_until(names, " ") == name) {
      return true;
    }
  }
  return false;
}

template <typename Number>
std::optional<Number> parse_between(std::string_view text, Number least, Number most) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool sound = error == std::errc() && end == text.data() + text.size() && value >= least && value <= most;
  return sound ? std::optional(value) : std::nullopt;
}

}  // namespace

std::optional<uint64_t> parse_integer(std::string_view text, uint64_t least, uint64_t most) {
  return parse_between(text, least, most);
}

std::optional<double> parse_fraction(std::string_view text) { return parse_between(text, 0.0, 1.0); }

Parameters::Parameters(std::string_view query, std::string_view known) : known_(known) {
  while (!query.empty()) {
    std::string_view pair = take_until(query, "&");
    if (pair.empty()) {
      continue;
    }
    const std::optional<std::string> name = percent_decoded(take_until(pair, "="));
    const std::optional<std::string> value = percent_decoded(pair);
    if (name && value) {
      add(*name, *value);
    } else {
      fail(bad_request("the URL has a % that two hexadecimal digits do not follow; write a percent sign as %25"));
    }
  }
}

void Parameters::add(const std::string& name, std::string_view value) {
  if (!is_text(name) || !is_text(value)) {
    fail(bad_request("parameters must be UTF-8 text without NUL characters"));
  } else if (!lists(known_, name)) {
    fail(bad_request(fmt::format("there is no parameter '{:.64}' here; this request takes: {}", name,
                                 known_.empty() ? "none" : known_)));
  } else if (!values_.try_emplace(name, value).second) {
    fail(bad_request(name + " is given twice" + (name == "publisher" ? "; separate several keys by commas" : "")));
  }
}

std::optional<std::string> Parameters::text(std::string_view name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<uint64_t> Parameters::integer(std::string_view name, uint64_t least, uint64_t most) {
  return parsed(name, fmt::format("a whole number from {} to {}", least, most),
                [&](std::string_view text) { return parse_between(text, least, most); });
}

std::optional<double> Parameters::fraction(std::string_view name) {
  return parsed(name, "a number from 0 to 1", parse_fraction);
}

bool Parameters::flag(std::string_view name) {
  const auto parse = [](std::string_view text) -> std::optional<bool> {
    const std::string word = lower_case(text);
    if (word == "true" || word == "1") {
      return true;
    }
    return word == "false" || word == "0" ? std::optional(false) : std::nullopt;
  };
  return parsed(name, "true or false", parse).value_or(false);
}

void Parameters::fail(Failure failure) {
  if (!failure_) {
    failure_ = std::move(failure);
  }
}

std::optional<vision::Region> parse_region(std::string_view text) {
  vision::Region region;
  for (double* part : {&region.x, &region.y, &region.width, &region.height}) {
    const std::optional<double> fraction = parse_fraction(trimmed(take_until(text, ",")));
    if (!fraction) {
      return std::nullopt;
    }
    *part = *fraction;
  }
  return text.empty() ? std::optional(region) : std::nullopt;
}

}  // namespace mosaic::app
