// HEIC files in tiles, as phones write them and libheif cannot.
#pragma once

#include <libheif/heif_cxx.h>

#include "extractor/formats/big_endian.h"
#include "extractor/formats/heif_items.h"
#include "tests/extractor/pictures.h"

namespace mosaic::extractor {

inline std::string box(const std::string& type, const std::string& body) {
  return big_endian(body.size() + 8, 4) + type + body;
}

inline std::string full_box(const std::string& type, const std::string& body, uint32_t version_and_flags = 0) {
  return box(type, big_endian(version_and_flags, 4) + body);
}

inline std::string reference_box(const std::string& type, uint16_t from, const std::vector<uint16_t>& to) {
  std::string body = big_endian(from, 2) + big_endian(to.size(), 2);
  for (const uint16_t item : to) {
    body += big_endian(item, 2);
  }
  return box(type, body);
}

inline std::string colour_box(int matrix, bool has_full_range) {
  return box("colr", "nclx" + big_endian(1, 2) + big_endian(13, 2) + big_endian(matrix, 2) +
                         big_endian(has_full_range ? 0x80 : 0, 1));
}

// As cameras code it, and libvips cannot: the colour is halved across, and not down. The bands stand for Y, Cb and Cr.
inline std::string heic_in_422(const vips::VImage& picture) {
  heif::Image image;
  image.create(picture.width(), picture.height(), heif_colorspace_YCbCr, heif_chroma_422);
  for (const heif_channel channel : {heif_channel_Y, heif_channel_Cb, heif_channel_Cr}) {
    const vips::VImage plane = picture[channel].subsample(channel == heif_channel_Y ? 1 : 2, 1).copy_memory();
    image.add_plane(channel, plane.width(), plane.height(), 8);
    int stride = 0;
    uint8_t* values = image.get_plane(channel, &stride);
    for (int y = 0; y < plane.height(); ++y) {
      std::copy_n(VIPS_IMAGE_ADDR(plane.get_image(), 0, y), plane.width(), values + (y * stride));
    }
  }
  heif::Encoder encoder(heif_compression_HEVC);
  encoder.set_parameter("chroma", "422");
  heif::Context context;
  context.encode_image(image, encoder);
  struct : heif::Context::Writer {
    heif_error write(const void* data, size_t size) override {
      file.append(static_cast<const char*>(data), size);
      return {.message = ""};
    }
    std::string file;
  } writer;
  context.write(writer);
  return writer.file;
}

struct TiledHeic {
  static constexpr int kTileSide = 192;

  struct Item {
    std::string type;
    std::string data;
  };

  explicit TiledHeic(const vips::VImage& picture, int bits = 8)
      : TiledHeic(picture, [bits](const vips::VImage& tile) {
          return saved_as(tile, ".heic[Q=40,strip,bitdepth=" + std::to_string(bits) + "]");
        }) {}

  TiledHeic(const vips::VImage& picture, const std::function<std::string(const vips::VImage&)>& save_tile)
      : width(picture.width()),
        height(picture.height()),
        columns((width + kTileSide - 1) / kTileSide),
        rows((height + kTileSide - 1) / kTileSide) {
    const vips::VImage padded = picture.embed(0, 0, columns * kTileSide, rows * kTileSide);
    for (int tile = 0; tile < columns * rows; ++tile) {
      const std::string file =
          save_tile(padded.crop(tile % columns * kTileSide, tile / columns * kTileSide, kTileSide, kTileSide));
      const CodedItem item = coded_items_of_heif(file, 0).at(0);
      configuration = item.configuration;
      tiles.push_back(data_of(item));
    }
  }

  // The arguments are boxes. The grid is item 1, and its tiles follow.
  std::string file(std::vector<std::string> of_grid = {}, std::vector<std::string> of_tiles = {}) const {
    of_grid.insert(of_grid.begin(), full_box("ispe", big_endian(width, 4) + big_endian(height, 4)));
    of_tiles.insert(of_tiles.begin(), {box("hvcC", configuration),
                                       full_box("ispe", big_endian(kTileSide, 4) + big_endian(kTileSide, 4))});
    std::vector<Item> items{{"grid", big_endian(0, 2) + big_endian(rows - 1, 1) + big_endian(columns - 1, 1) +
                                         big_endian(width, 2) + big_endian(height, 2)}};
    std::vector<uint16_t> parts;
    for (const std::string& tile : tiles) {
      items.push_back({"hvc1", tile});
      parts.push_back(items.size());
    }
    items.insert(items.end(), further_items.begin(), further_items.end());
    std::string properties;
    size_t count = 0;
    const auto link_to = [&](const std::vector<std::string>& boxes) {
      std::string links = big_endian(boxes.size(), 1);
      for (const std::string& property : boxes) {
        properties += property;
        links += big_endian(++count, 1);
      }
      return links;
    };
    const std::array links_of{link_to(of_grid), link_to(of_tiles)};

    const std::string head = box("ftyp", "heic" + big_endian(0, 4) + "mif1heic");
    std::string data;
    std::string entries = big_endian(items.size(), 2);
    std::string places = big_endian(0x4400, 2) + big_endian(items.size(), 2);
    std::string links = big_endian(items.size(), 4);
    for (size_t i = 0; i < items.size(); ++i) {
      const std::string number = big_endian(i + 1, 2);
      const uint32_t is_tile = i > 0 ? 1 : 0;
      entries += full_box("infe", number + big_endian(0, 2) + items[i].type + '\0', 0x02000000 + is_tile);
      places += number + big_endian(1, 4) + big_endian(head.size() + 8 + data.size(), 4) +
                big_endian(items[i].data.size(), 4);
      links += number + links_of[is_tile];
      data += items[i].data;
    }
    return head + box("mdat", data) +
           full_box("meta", full_box("hdlr", big_endian(0, 4) + "pict" + std::string(13, 0)) +
                                full_box("pitm", big_endian(1, 2)) + full_box("iloc", places) +
                                full_box("iinf", entries) +
                                full_box("iref", reference_box("dimg", 1, parts) + further_references) +
                                box("iprp", box("ipco", properties) + full_box("ipma", links)));
  }

  int width;
  int height;
  int columns;
  int rows;
  std::string configuration;
  std::vector<std::string> tiles;
  // They follow the tiles, and have their properties.
  std::vector<Item> further_items;
  std::string further_references;
};

}  // namespace mosaic::extractor
