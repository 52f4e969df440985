#include "tools/load/search_answer.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace mosaic::tools::load {
namespace {

using nlohmann::json;

constexpr double kCoverageRounding = 0.001;

void require(bool holds, const char* rule) {
  if (!holds) {
    throw std::runtime_error(rule);
  }
}

SearchAnswer::Result read_result(const json& result, std::span<const vision::Descriptor> query) {
  const auto id = search::ImageId::parse(result.at("id").get_ref<const std::string&>());
  const double score = result.at("score");
  const auto& match = result.at("match").get_ref<const std::string&>();
  const bool identical = match == "identical";
  require(id.has_value(), "an id is 32 hexadecimal digits");
  require(identical || match == "copy" || match == "similar" || match == "related",
          "a match is identical, copy, similar or related");
  require(score >= 0 && score <= 1, "a score runs from 0 to 1");
  require(identical == (score == 1), "an identical match, and only that, scores 1");
  require(!identical || *id == search::ImageId::of(query), "an identical match has the query's id");
  require(!result.at("listings").empty(), "a result has a listing");
  SearchAnswer::Result read{.id = *id, .same_picture = identical || match == "copy"};
  for (const json& listing : result.at("listings")) {
    read.names.push_back(listing.at("name"));
  }
  return read;
}

SearchAnswer read_answer(const json& body, std::span<const vision::Descriptor> query, size_t most_results) {
  const json& words = body.at("words");
  const uint64_t answered = words.at("answered");
  const uint64_t failed = words.at("failed");
  SearchAnswer answer{
      .partial = body.at("partial"), .words_looked_up = answered + failed, .words_pruned = words.at("pruned")};
  require(words.at("total") == answer.words_looked_up + answer.words_pruned, "the words add up to their total");
  require(answered > 0 || failed == 0, "if every lookup failed, the answer is busy");
  require(answer.partial || (failed == 0 && body.at("unverified") == 0),
          "an answer that left something out is partial");
  const double coverage = failed == 0 ? 1 : static_cast<double>(answered) / answer.words_looked_up;
  require(std::abs(body.at("coverage").get<double>() - coverage) < kCoverageRounding,
          "coverage is the share of lookups answered");
  require(body.at("results").size() <= most_results, "there are at most k results");
  for (const json& listed : body.at("results")) {
    const SearchAnswer::Result result = read_result(listed, query);
    require(std::ranges::count(answer.results, result.id, &SearchAnswer::Result::id) == 0, "an image is one result");
    answer.results.push_back(result);
  }
  return answer;
}

}  // namespace

std::variant<SearchAnswer, BrokenRule> read_search_answer(std::string_view body,
                                                          std::span<const vision::Descriptor> query,
                                                          size_t most_results) {
  try {
    return read_answer(json::parse(body), query, most_results);
  } catch (const std::exception& error) {
    return BrokenRule{error.what()};
  }
}

}  // namespace mosaic::tools::load
