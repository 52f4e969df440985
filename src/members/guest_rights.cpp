#include "members/guest_rights.h"

#include "dht/context.h"
#include "dht/entry_wire.h"
#include "dht/replication/checksums.h"
#include "dht/routing.pb.h"
#include "dht/routing_methods.h"
#include "index/postings/ending.h"
#include "index/services.h"
#include "members/cut_claim.h"
#include "members/invite_book.h"
#include "members/roll.h"
#include "relay/hop.h"
#include "search/guests/deputy.h"
#include "search/guests/guest_guard.h"
#include "search/records/absorb.pb.h"
#include "search/records/layout.h"
#include "storage/posting.h"
#include "transport/upload_gauge.h"

namespace mosaic::members {
namespace {

namespace method = dht::method;

// These belong to their own files, some of them in the layer above.
constexpr uint8_t kAnnounceHandIn = 60;
constexpr uint8_t kFinishAgain = 61;
constexpr uint8_t kRestore = 62;
constexpr uint8_t kBackUp = 63;
constexpr uint8_t kAskAge = 76;
constexpr uint8_t kPing = 78;
constexpr uint8_t kReport = 79;

// Any that is not named here is for holders.
constexpr std::array kOpenToAll{dht::kFetchMethod.id,
                                dht::kSecondMethod.id,
                                dht::kFindRouteMethod.id,
                                dht::kReadMethod.id,
                                dht::kHearMethod.id,
                                dht::kRecheckMethod.id,
                                dht::kWhereMethod.id,
                                method::kMakeup.id,
                                index::kListWordsMethod.id,
                                Roll::kCheckIn.id,
                                relay::kAskForSeat.id,
                                kAskAge,
                                transport::kTimeArrival.id,
                                kPing,
                                kReport};
constexpr std::array kOpenToPublishers{method::kInquiry.id, kAnnounceHandIn, kFinishAgain, kBackUp,
                                       search::Deputy::kSavePostings.id};

// Fences, marks of repairs, words' rival plans, and this layer's own.
constexpr std::array kKindsOfHolders{search::layout::kFenceKind, search::layout::kRepairKind, index::kRivalKind,
                                     kCutClaimKind, kInviteUseKind};

enum class Way : uint8_t { direct, through_a_hub, past_guards };

bool may_write(const dht::Entry& entry, Way way) {
  if (entry.name.starts_with(storage::kPostingKind)) {
    return false;
  }
  // Words are imported, split and merged by offering their endings. A publish's trial of a range is too short for one.
  const bool offers_a_plan = entry.name == storage::kEndingName && entry.value.size() > 1;
  return way != Way::past_guards && !offers_a_plan &&
         std::ranges::none_of(kKindsOfHolders, [&](char kind) { return entry.name.starts_with(kind); }) &&
         (way == Way::direct || !search::is_guarded_against_guests(entry));
}

// A guest's searches delete the leftovers that they meet. Nothing depends on that, so those are only taken out.
bool screen_entries(std::string& entries, Way way) {
  const std::optional<dht::Batch> batch = dht::batch_from_wire(entries);
  if (!batch) {
    return false;
  }
  dht::Batch kept;
  for (const dht::Entry& entry : *batch) {
    if (may_write(entry, way)) {
      kept.add(entry);
    } else if (!entry.name.starts_with(storage::kPostingKind) || !entry.value.empty()) {
      return false;
    }
  }
  entries = to_wire(kept);
  return true;
}

bool screen_write(uint32_t id, std::string& body) {
  dht::wire::WriteRequest write;
  if ((id != method::kWrite.id && id != method::kBackgroundWrite.id) || !write.ParseFromString(body)) {
    return false;
  }
  for (dht::wire::WriteRequest::Part& part : *write.mutable_parts()) {
    part.set_from_guest(true);
    const Way way = part.past_guards() && !part.wants_version() ? Way::past_guards : Way::direct;
    if (!screen_entries(*part.mutable_entries(), way)) {
      return false;
    }
  }
  return write.SerializeToString(&body);
}

bool may_publisher_ask(uint8_t id, std::string& body) {
  if (search::wire::AbsorbRequest restore; id == kRestore) {
    const bool is_read = restore.ParseFromString(body);
    restore.set_is_from_guest(true);
    return is_read && restore.SerializeToString(&body);
  }
  if (dht::wire::Relay relay; id == method::kRelay.id) {
    return relay.ParseFromString(body) && screen_write(relay.method(), *relay.mutable_body()) &&
           relay.SerializeToString(&body);
  }
  if (dht::wire::HubWrite write; id == method::kHubWrite.id) {
    if (!write.ParseFromString(body) || !screen_entries(*write.mutable_entries(), Way::through_a_hub)) {
      return false;
    }
    write.set_checksums(dht::checksums_of(dht::batch_from_wire(write.entries()).value()));
    return write.SerializeToString(&body);
  }
  return std::ranges::count(kOpenToPublishers, id) > 0 || screen_write(id, body);
}

}  // namespace

bool may_ask(Role guest, uint8_t method, std::string& body) {
  if (dht::wire::News news; method == dht::kNewsMethod.id && news.ParseFromString(body)) {
    news.clear_facts();
    news.set_link(dht::wire::News::VISIT);
    news.clear_network_size();
    body = news.SerializeAsString();
    return true;
  }
  if (method == method::kOffer.id) {
    return body.empty();  // It only samples the load.
  }
  return std::ranges::count(kOpenToAll, method) > 0 || (guest == Role::publish && may_publisher_ask(method, body));
}

}  // namespace mosaic::members
