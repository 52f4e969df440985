#include "app/client/copies/copies.h"

#include <fmt/core.h>

#include "app/client/copies/memory.h"
#include "app/client/copies/report.h"
#include "app/client/output.h"
#include "search/query/query.h"

namespace mosaic::app::client::copies {
namespace {

constexpr size_t kPartialNamesShown = 20;

// Each image once, by the first of its names.
std::map<std::string, Json> own_images(PeerClient& client) {
  std::map<std::string, Json> images;
  for (Json& listing : client.listings("")) {
    listing["publisher"] = client.publisher();
    if (Json& first = images[listing["id"]]; first.is_null() || listing["name"] < first["name"]) {
      first = std::move(listing);
    }
  }
  return images;
}

// The image itself may have had one of the places.
bool overflows(const Json& answer) { return answer["results"].size() >= search::kMaxResults - 1; }

Json copies_of(PeerClient& client, const Json& listing, const std::string& whose) {
  const ClientRequest request{
      .target = with_parameters("/v1/images/" + listing["id"].get<std::string>() + "/copies", {{"whose", whose}})};
  try {
    Json answer = client.call(request, "results");
    return answer["partial"] == true && !overflows(answer) ? client.call(request, "results") : answer;
  } catch (const Rejected& rejected) {
    if (rejected.code != "not_found") {
      throw;
    }
    // It has been removed since the catalogue was read, a recovery has lost it, or a block hides it.
    const bool is_hidden = !client.own_record(listing["id"])["listings"].empty();
    return {{"results", Json::array()}, {"partial", is_hidden || listing.value("lost", false)}};
  }
}

Report search_all(const PeerOptions& peer, unsigned jobs, const std::string& whose, const std::vector<Json>& listings,
                  Checkpoint& checkpoint) {
  Report report;
  std::vector<Json> answers(listings.size());
  Workers(peer, jobs)
      .for_each(
          listings.size(),
          [&](BatchWorker& worker, size_t number) {
            answers[number] = copies_of(worker.peer, listings[number], whose);
          },
          [&](size_t number) {
            const Json answer = std::exchange(answers[number], nullptr);
            add_matches(listings[number], answer, report.matches);
            if (answer["partial"] == true) {
              report.partial.push_back(listings[number]);
              if (overflows(answer)) {
                report.overflowing.insert(listings[number]["id"].get<std::string>());
              }
            } else if (answer["results"].empty()) {
              checkpoint.note_cleared(listings[number]["id"]);
            }
          });
  arrange(report.matches);
  report.groups = groups_in(report.matches);
  return report;
}

// With nothing new it prints no text at all, so that cron sends no mail.
void print(const Report& report, const PeerOptions& peer, const Options& options) {
  if (!options.csv) {
    print_answer(peer, report.json(), report.text());
  } else if (!options.only_new || !report.matches.empty()) {
    print_table(report.csv());
  }
  if (std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the report");
  }
  if (!options.only_new && !peer.json) {
    fmt::print(stderr, "{} found for your {}.\n", counted(report.matches.size(), "pair"),
               counted(report.images, "image"));
  }
  if (!report.partial.empty()) {
    fmt::print(stderr, "This report is partial: {} may have further copies, or be blocked, such as\n",
               counted(report.partial.size(), "image"));
    for (size_t number = 0; number < std::min(report.partial.size(), kPartialNamesShown); ++number) {
      fmt::print(stderr, "  {}  {}\n", shown(report.partial[number]["id"]), shown(report.partial[number]["name"]));
    }
  }
}

}  // namespace

void report_copies(const PeerOptions& peer, const Options& options) {
  PeerClient client(peer);
  const std::string whose = std::string(options.only_mine ? "mine" : "") + (options.only_others ? "others" : "");
  Checkpoint checkpoint(fmt::format("{} {} {}", peer.url, client.publisher(), whose));
  std::map<std::string, Json> images = own_images(client);
  std::vector<Json> to_search;
  for (auto& [id, listing] : images) {
    if (!checkpoint.is_cleared(id)) {
      to_search.push_back(std::move(listing));
    }
  }
  if (to_search.size() < images.size()) {
    fmt::print(stderr, "note: resuming after {}\n", counted(images.size() - to_search.size(), "image"));
  }
  Report report = search_all(peer, options.jobs, whose, to_search, checkpoint);
  report.images = images.size();
  checkpoint.finish();

  const std::vector<Match> found = report.matches;
  const Reported reported(client.publisher());
  std::erase_if(report.matches, [&](const Match& match) { return options.only_new && reported.contains(match); });
  std::set<std::string> partial;
  for (const Json& listing : report.partial) {
    partial.insert(listing["id"].get<std::string>());
  }
  std::erase_if(report.partial.get_ref<Json::array_t&>(), [&](const Json& listing) {
    const std::string image = listing["id"];
    return options.only_new && report.overflowing.contains(image) && reported.knows_of_overflow(image);
  });
  for (const Match& match : report.matches) {
    if (!match.is_duplicate()) {
      report.profiles.note(match.copy);
    }
  }
  report.profiles.read(peer);
  print(report, peer, options);

  reported.save(found, report.overflowing, [&](const std::string& image, bool is_duplicate) {
    return !partial.contains(image) && !(is_duplicate ? options.only_others : options.only_mine);
  });
}

}  // namespace mosaic::app::client::copies
