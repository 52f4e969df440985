#include "members/guest_rights.h"

#include "dht/context.h"
#include "dht/routing.pb.h"
#include "dht/routing_methods.h"
#include "index/services.h"
#include "members/roll.h"
#include "storage/posting.h"

namespace mosaic::members {
namespace {

namespace method = dht::method;

// These belong to their own files, some of them in the layer above.
constexpr uint8_t kRestore = 62;
constexpr uint8_t kBackUp = 63;
constexpr uint8_t kAskAge = 76;
constexpr uint8_t kPing = 78;
constexpr uint8_t kReport = 79;

// Any that is not named here is for holders.
constexpr std::array kOpenToAll{dht::kFetchMethod.id,
                                dht::kFindRouteMethod.id,
                                dht::kReadMethod.id,
                                dht::kPollMethod.id,
                                dht::kTellTimeMethod.id,
                                dht::kRecheckMethod.id,
                                method::kMakeup.id,
                                index::kListWordsMethod.id,
                                Roll::kCheckIn.id,
                                kAskAge,
                                kPing,
                                kReport};
constexpr std::array kOpenToPublishers{method::kInquiry.id, kRestore, kBackUp};

bool all_entries(const std::string& entries, const std::function<bool(const dht::Entry&)>& is_allowed) {
  const std::optional<dht::Batch> batch = dht::Batch::parse(entries);
  if (!batch) {
    return false;
  }
  for (const dht::Entry& entry : *batch) {
    if (!is_allowed(entry)) {
      return false;
    }
  }
  return true;
}

// Words are imported, split and merged by offering their endings. A guard lets no empty one be stored.
bool offers_no_plan(const dht::Entry& entry) { return entry.name != storage::kEndingName || entry.value.empty(); }

bool is_plain_write(uint32_t id, const std::string& body) {
  dht::wire::WriteRequest write;
  return (id == method::kWrite.id || id == method::kBackgroundWrite.id) && write.ParseFromString(body) &&
         std::ranges::all_of(write.parts(), [](const dht::wire::WriteRequest::Part& part) {
           const bool is_unguarded = part.past_guards() && !part.wants_version();
           return all_entries(part.entries(), [=](const dht::Entry& entry) {
             return is_unguarded ? entry.name.starts_with(storage::kPostingKind) : offers_no_plan(entry);
           });
         });
}

bool may_publisher_ask(uint8_t id, const std::string& body) {
  if (dht::wire::Relay relay; id == method::kRelay.id) {
    return relay.ParseFromString(body) && is_plain_write(relay.method(), relay.body());
  }
  if (dht::wire::HubWrite write; id == method::kHubWrite.id) {
    return write.ParseFromString(body) && all_entries(write.entries(), offers_no_plan);
  }
  return std::ranges::count(kOpenToPublishers, id) > 0 || is_plain_write(id, body);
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
