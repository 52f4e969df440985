#include "app/http/filter_parameters.h"

#include <fmt/format.h>

#include "app/http/dates.h"
#include "app/http/text.h"
#include "search/hex.h"

namespace mosaic::app {
namespace {

using search::ListingFilter;
using search::PublisherId;

// An empty one asks for nothing, as a form's empty field does.
std::string read_folded(Parameters& parameters, std::string_view name) {
  const auto fold = [](std::string_view text) {
    std::string folded = search::folded(text.substr(0, 4 * ListingFilter::kMaxTextBytes));
    const bool fits = text.size() <= 4 * ListingFilter::kMaxTextBytes && folded.size() <= ListingFilter::kMaxTextBytes;
    return fits ? std::optional(std::move(folded)) : std::nullopt;
  };
  return parameters.parsed(name, fmt::format("at most {} bytes long", ListingFilter::kMaxTextBytes), fold).value_or("");
}

}  // namespace

std::optional<PublisherId> read_publisher(Parameters& parameters, std::string_view name) {
  return parameters.parsed(name, "a publisher's 64 hexadecimal digits", search::from_hex<PublisherId>);
}

std::set<PublisherId> read_publishers(Parameters& parameters, size_t most) {
  const auto parse = [most](std::string_view text) { return parse_list(text, most, search::from_hex<PublisherId>); };
  const std::string expected =
      fmt::format("a publisher's 64 hexadecimal digits, or up to {} such keys, separated by commas", most);
  return parameters.parsed("publisher", expected, parse).value_or(std::set<PublisherId>());
}

ListingFilter read_filter(Call& call) {
  Parameters& parameters = call.parameters;
  ListingFilter filter{
      .publishers = read_publishers(parameters, ListingFilter::kMaxPublishers),
      .excluded_publisher = read_publisher(parameters, "exclude_publisher"),
      .words = read_folded(parameters, "text"),
      .rights = read_folded(parameters, "rights"),
      .since = parameters
                   .parsed("since", "a day such as 2024-05-17, or a time such as 2024-05-17T09:30:00+02:00", parse_date)
                   .value_or(search::Stamp::none)};
  if (parameters.flag("mine")) {
    filter.publishers.insert(call.site.node.publisher().id());
  }
  if (filter.excluded_publisher && filter.publishers.contains(*filter.excluded_publisher)) {
    parameters.fail(bad_request("a search cannot both ask for a publisher and leave it out"));
  }
  for (const PublisherId& publisher : filter.publishers) {
    require_shown(call, publisher);
  }
  if (filter.publishers.empty()) {
    filter.publishers = call.shown.publishers;
  }
  return filter;
}

void require_shown(Call& call, const PublisherId& publisher) {
  if (!call.shown.passes({.publisher = publisher})) {
    call.parameters.fail({Failure::Kind::forbidden, "this site does not show that publisher"});
  }
}

}  // namespace mosaic::app
