#include "members/go_between.h"

#include "members/sponsor.h"

namespace mosaic::members {
namespace {

// Former members can ask too, so it sends only a few small requests, and only to listed peers.
constexpr size_t kMostAtOnce = 8;
constexpr size_t kMostRequestBytes = 128;

}  // namespace

GoBetween::GoBetween(Lobby& lobby, const dht::Directory& directory) : lobby_(lobby) {
  lobby.rpc.serve(Lobby::kPassOn, [this, &directory](transport::Request request) {
    wire::PassOn asked;
    const bool is_sound = request.body.size() <= kMostRequestBytes && asked.ParseFromString(request.body);
    const std::optional<dht::PeerInfo> sponsor = directory.peer(dht::PeerId{asked.sponsor()});
    if (is_sound && sponsor && passing_.size() < kMostAtOnce) {
      passing_.spawn(pass_on(std::move(request), sponsor->address, asked.request().SerializeAsString()));
    } else {
      request.reply({});
    }
  });
}

GoBetween::~GoBetween() {
  lobby_.rpc.serve(Lobby::kPassOn, [](const transport::Request& request) { request.reply({}); });
}

Task<> GoBetween::pass_on(transport::Request request, Address sponsor, std::string question) {
  wire::PassedOn passed;
  if (const std::optional<transport::Reply> reply =
          co_await lobby_.rpc.call({sponsor}, Lobby::kRedeem, std::move(question), {.timeout = kRedeemTime})) {
    passed.set_reply(reply->body);
  }
  request.reply(passed.SerializeAsString());
}

}  // namespace mosaic::members
