#include <fmt/format.h>

#include <algorithm>

#include "app/client/image_commands.h"
#include "app/client/output.h"
#include "app/client/profiles.h"
#include "app/client/remote/download.h"
#include "app/http/image_reader.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

std::string describe_answer(const Json& answer, std::string_view indent, Profiles& profiles) {
  std::string text;
  for (const Json& result : answer["results"]) {
    std::string lead = fmt::format("{}{:<9}  {:.3f}  {}", indent, shown(result["match"]), result["score"].get<double>(),
                                   shown(result["id"]));
    for (const Json& listing : result["listings"]) {
      text += fmt::format("{}  {}{}  {}\n", lead, describe_listing(listing),
                          result.value("mirrored", false) ? "  [mirrored]" : "", profiles.describe_origin(listing));
      profiles.note(listing);
      lead.assign(lead.size(), ' ');
    }
    if (result.value("more_listings", false)) {
      text += fmt::format("{}  and more listings\n", lead);
    }
  }
  if (answer["results"].empty()) {
    text += fmt::format("{}Nothing found.\n", indent);
  }
  if (answer["partial"] == true) {
    text += fmt::format(
        "{}This answer is partial: {:.0f}% of the words answered, and {} could not be checked. Try again.\n", indent,
        100 * answer["coverage"].get<double>(), counted(answer["unverified"], "candidate"));
  }
  return text;
}

std::string status_of(const Json& answer) {
  const Json& results = answer["results"];
  const auto is_same_picture = [](const Json& one) { return one["match"] == "identical" || one["match"] == "copy"; };
  if (std::any_of(results.begin(), results.end(), is_same_picture)) {
    return "matched";
  }
  return answer["partial"] == true ? "partial" : "unmatched";
}

vision::Features read_query(const InputFile& file, ExtractorPool& extractors, const SearchOptions& options) {
  const vision::Reading reading = reading_for_search(options.page, options.exhaustive, options.region);
  if (file.path != "-" && !is_url(file.path.native())) {
    return read_image(file, extractors, reading);
  }
  Download download;
  if (file.path == "-") {
    download.read_standard_input();
  } else {
    download.fetch({.url = file.path, .allowed_hosts = options.allowed_hosts});
  }
  return read_image({.path = download.file()}, extractors, reading);
}

Json ask(BatchWorker& worker, const InputFile& file, const SearchOptions& options, const std::string& excluded) {
  const auto id = id_in_place_of(file);
  const auto publishers =
      options.publishers.empty() ? std::nullopt : std::optional(fmt::format("{}", fmt::join(options.publishers, ",")));
  ClientRequest request{.method = "POST",
                        .target = with_parameters("/v1/search", {{"id", id ? id->text() : ""},
                                                                 {"k", options.k},
                                                                 {"min_score", options.min_score},
                                                                 {"region", options.region},
                                                                 {"deadline_ms", options.deadline_ms},
                                                                 {"exhaustive", options.exhaustive},
                                                                 {"related", options.related},
                                                                 {"publisher", publishers},
                                                                 {"mine", options.mine},
                                                                 {"exclude_publisher", excluded},
                                                                 {"text", options.text},
                                                                 {"rights", options.rights},
                                                                 {"since", options.since},
                                                                 {"profiles", options.profiles}})};
  if (!id) {
    vision::Features features = read_query(file, worker.extractors, options);
    if (options.page == 0 && features.paging.pages > 1) {
      fmt::print(stderr, "note: {}: searching by page {} of {}; --page chooses another\n",
                 printable(file.path.string()), features.paging.page, features.paging.pages);
    }
    features.thumbnail.clear();
    request.content_type = vision::kFeaturesMediaType;
    request.body = vision::serialize_features(features);
  }
  return worker.peer.call(request, "results");
}

}  // namespace

bool search_files(const PeerOptions& peer, const SearchOptions& options) {
  const std::vector<InputFile> files = find_input_files(options.paths);
  const std::string excluded = options.others_only ? PeerClient(peer).publisher() : "";
  // They follow the results, which never wait for them. JSON has noted nobody.
  Profiles profiles;
  const auto print_legend = [&] {
    profiles.read(peer);
    fmt::print("{}", profiles.legend());
  };

  if (options.paths.size() == 1 && files.size() == 1 && files.front().path == options.paths.front()) {
    ExtractorPool extractors;
    BatchWorker worker{.peer = PeerClient(peer), .extractors = extractors};
    try {
      const Json answer = ask(worker, files.front(), options, excluded);
      print_answer(peer, answer, peer.json ? "" : describe_answer(answer, "", profiles));
    } catch (const Rejected& rejected) {
      throw Rejected(rejected.code, fmt::format("{}: {}", printable(files.front().path.string()), rejected.what()));
    }
    print_legend();
    return true;
  }

  Batch batch(
      peer, [&](const Json& result) { return shown(result["file"]) + "\n" + describe_answer(result, "  ", profiles); });
  batch.run(files, options.jobs, [&](BatchWorker& worker, size_t position) {
    const Json answer = ask(worker, files[position], options, excluded);
    Json result{{"status", status_of(answer)}};
    result.update(answer);
    return result;
  });
  print_legend();
  return batch.finish();
}

}  // namespace mosaic::app::client
