#include "members/block_history.h"

#include "members/papers.h"

namespace mosaic::members {

std::optional<BlockHistory> BlockHistory::in_file(std::string_view orders_file) {
  wire::OrdersFile saved;
  if (const auto contents = KeptFile::contents_of(orders_file); !contents || !saved.ParseFromString(*contents)) {
    return std::nullopt;
  }
  BlockHistory history;
  for (const std::string& order : saved.orders()) {
    history.add(order);
  }
  return history;
}

void BlockHistory::add(std::string_view signed_order) {
  const std::optional<Order> order = Order::parse(signed_order);
  if (!order) {
    return;
  }
  const wire::Order::Block& block = order->text().block();
  const auto move = [&]<typename Subject>(std::string_view subjects,
                                          std::map<Subject, std::string> search::Blocks::* list) {
    for (ByteReader reader(subjects); !reader.done();) {
      const auto subject = reader.read<Subject>();
      ((block.lifts() ? in_force : lifted).*list).erase(subject);
      ((block.lifts() ? lifted : in_force).*list).try_emplace(subject);
    }
  };
  move(block.images(), &search::Blocks::images);
  move(block.publishers(), &search::Blocks::publishers);
}

}  // namespace mosaic::members
