// Different pictures that agree nearly everywhere, from pixels to the verdict.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <opencv2/imgproc.hpp>

#include "tests/extractor/pictures.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

cv::Mat grey_of(const VImage& picture) {
  const VImage grey = picture.colourspace(VIPS_INTERPRETATION_B_W).copy_memory();
  return cv::Mat(grey.height(), grey.width(), CV_8U, const_cast<void*>(grey.data())).clone();
}

std::string made_up_word(std::mt19937& draw) {
  std::string word;
  for (size_t syllables = 2 + (draw() % 2); syllables > 0; --syllables) {
    word += {"bdfghklmnprstv"[draw() % 14], "aeiou"[draw() % 5]};
  }
  return word;
}

void write(cv::Mat& page, cv::Point at, const std::string& text, double size = 1) {
  cv::putText(page, text, at, cv::FONT_HERSHEY_SIMPLEX, size, 0, static_cast<int>(3 * size), cv::LINE_AA);
}

cv::Mat invoice(uint32_t seed) {
  cv::Mat page(1400, 800, CV_8U, 255);
  std::mt19937 form(0);
  std::mt19937 entries(seed);
  const auto words = [](std::mt19937& draw) {
    const std::string first = made_up_word(draw);
    return first + " " + made_up_word(draw);
  };
  write(page, {150, 90}, words(entries), 1.8);
  for (int y = 250; y < 1350; y += 85) {
    write(page, {40, y}, words(form) + " total", 1.2);
    write(page, {600, y}, fmt::format("{:.2f}", entries() % 999'999 / 100.0), 1.2);
  }
  return page;
}

// Its entries lie between the printed labels, so what differs is many small parts and no large one.
cv::Mat slip(uint32_t seed) {
  cv::Mat page(900, 1200, CV_8U, 255);
  std::mt19937 form(0);
  std::mt19937 entries(seed);
  write(page, {250, 80}, "RECORD OF A LOAN", 2.2);
  for (int field = 0; field < 10; ++field) {
    const cv::Point corner(30 + (field % 2 * 575), 140 + (field / 2 * 148));
    cv::rectangle(page, {corner, cv::Size(560, 135)}, 0, 3);
    const std::string label = made_up_word(form);
    write(page, corner + cv::Point(10, 50), label + " " + made_up_word(form), 1.7);
    const std::string entry = made_up_word(entries);
    write(page, corner + cv::Point(20 + static_cast<int>(entries() % 140), 112), entry + made_up_word(entries), 1.4);
  }
  return page;
}

cv::Mat web_page_showing(const cv::Mat& photograph) {
  cv::Mat screen(1080, 1920, CV_8U, 255);
  std::mt19937 draw(0);
  for (int y = 50; y < 1060; y += 55) {
    for (int x = 20; x < 1800; x += 160) {
      write(screen, {x, y}, made_up_word(draw));
    }
  }
  photograph.copyTo(screen({{640, 130}, photograph.size()}));
  return screen;
}

// The camera has moved to the side, so the near ground at the bottom and a nearer thing shift more than the rest.
cv::Mat view_after(int paces) {
  const cv::Mat scene = grey_of(discs(1, 800, 450));
  cv::Mat view(450, 600, CV_8U);
  for (int y = 0; y < view.rows; ++y) {
    scene({paces * (10 + std::max(0, (y - 250) / 6)), y, view.cols, 1}).copyTo(view.row(y));
  }
  grey_of(discs(2))({0, 0, 110, 200}).copyTo(view({420 - (35 * paces), 60, 110, 200}));
  return view;
}

cv::Mat rescanned(const cv::Mat& picture) {
  const cv::Mat turn = cv::getRotationMatrix2D({0, 0}, 1.5, 0.6);
  cv::Mat scan;
  cv::GaussianBlur(picture, scan, {}, 0.8);
  cv::warpAffine(scan.clone(), scan, turn, {picture.cols * 6 / 10, picture.rows * 6 / 10}, cv::INTER_LINEAR,
                 cv::BORDER_REPLICATE);
  return scan;
}

cv::Mat squeezed(const cv::Mat& picture, double width) {
  cv::Mat narrow;
  cv::resize(picture, narrow, {}, width, 1, cv::INTER_AREA);
  return narrow;
}

// A nearly flat scene. After a step to the side, its pillars have moved by `parallax` pixels more than its wall.
cv::Mat facade(uint32_t seed, int parallax) {
  const cv::Mat wall = grey_of(discs(seed, 800, 450));
  cv::Mat view = wall({8 * parallax, 0, 600, 450}).clone();
  for (int x = 130; x < 540; x += 130) {
    wall({x, 0, 65, 450}).copyTo(view({x - (9 * parallax), 0, 65, 450}));
  }
  return view;
}

cv::Mat through_wide_lens(const cv::Mat& work) {
  const cv::Point2f middle = cv::Point2f(work.size()) / 2;
  cv::Mat_<cv::Point2f> sources(work.size());
  for (auto pixel = sources.begin(); pixel != sources.end(); ++pixel) {
    const cv::Point2f out = cv::Point2f(pixel.pos()) - middle;
    *pixel = middle + (out * (1.05 + (0.35 * out.dot(out) / middle.dot(middle))));
  }
  cv::Mat photograph;
  cv::remap(work, photograph, sources, cv::noArray(), cv::INTER_LINEAR, cv::BORDER_CONSTANT, 200);
  return photograph;
}

class Lookalikes : public testing::Test {
 protected:
  vision::Features features(const cv::Mat& grey) {
    const VImage picture = VImage::new_from_memory(grey.data, grey.total(), grey.cols, grey.rows, 1, VIPS_FORMAT_UCHAR);
    return features_in(extractor_.extract(saved_as(picture, ".jpg[Q=85]")));
  }

  void expect_only_a_rescan_to_be_a_copy(const cv::Mat& picture, const cv::Mat& other) {
    const vision::Features stored = features(picture);
    const vision::Evidence lookalike = compare_features(features(other), stored);
    // So much matches that only the differences can tell.
    EXPECT_GT(lookalike.inliers, 50);
    EXPECT_GT(lookalike.spread, 0.4);
    EXPECT_FALSE(lookalike.is_copy()) << lookalike.doubt;
    EXPECT_GT(lookalike.score(), 0.2);
    EXPECT_LT(lookalike.score(), 0.5);
    const vision::Evidence rescan = compare_features(features(rescanned(picture)), stored);
    EXPECT_TRUE(rescan.is_copy()) << rescan.doubt;
  }

  void expect_two_either_way(const cv::Mat& picture, const cv::Mat& other) {
    const vision::Features a = features(picture);
    const vision::Features b = features(other);
    for (const vision::Evidence& evidence : {compare_features(a, b), compare_features(b, a)}) {
      EXPECT_GT(evidence.inliers, 20);
      EXPECT_FALSE(evidence.is_copy()) << evidence.doubt;
    }
  }

  app::Extractor extractor_;
  const cv::Mat photograph_ = grey_of(discs(1));
};

TEST_F(Lookalikes, TwoInvoicesOnOneFormAreTwo) { expect_only_a_rescan_to_be_a_copy(invoice(1), invoice(2)); }

TEST_F(Lookalikes, SlipsWithAnotherEntryInEachFieldAreTwo) {
  for (uint32_t seed = 1; seed < 4; ++seed) {
    expect_only_a_rescan_to_be_a_copy(slip(seed), slip(seed + 1));
  }
}

TEST_F(Lookalikes, TwoPhotographsInOneWebPageAreTwo) {
  expect_only_a_rescan_to_be_a_copy(web_page_showing(photograph_), web_page_showing(grey_of(discs(2))));
}

TEST_F(Lookalikes, TwoShotsOfASceneWithDepthAreTwo) { expect_only_a_rescan_to_be_a_copy(view_after(0), view_after(1)); }

TEST_F(Lookalikes, AWorkThroughAWideLensIsACopyEitherWay) {
  const vision::Features photograph = features(through_wide_lens(photograph_));
  EXPECT_TRUE(compare_features(photograph, features(photograph_)).is_copy());
  EXPECT_TRUE(compare_features(features(photograph_), photograph).is_copy());
}

TEST_F(Lookalikes, OneViewOfAStereoCardIsACopyOfIt) {
  cv::Mat card;
  cv::hconcat(view_after(0), view_after(1), card);
  EXPECT_TRUE(compare_features(features(view_after(0)), features(card)).is_copy());
  EXPECT_TRUE(compare_features(features(card), features(view_after(0))).is_copy());
}

TEST_F(Lookalikes, APictureAtHalfItsWidthIsACopyEitherWay) {
  const vision::Features narrow = features(squeezed(photograph_, 0.5));
  EXPECT_TRUE(compare_features(narrow, features(photograph_)).is_copy());
  EXPECT_TRUE(compare_features(features(photograph_), narrow).is_copy());
}

TEST_F(Lookalikes, ASqueezeMakesNoCopyOfTheNeighbouringShot) {
  for (const int parallax : {3, 7}) {
    expect_two_either_way(squeezed(facade(2, parallax), 0.55), facade(2, 0));
  }
  expect_two_either_way(squeezed(facade(3, 9), 0.65), facade(3, 0));
}

TEST_F(Lookalikes, AWideLensMakesNoCopyOfTheNeighbouringShot) {
  for (const int parallax : {4, 5}) {
    expect_two_either_way(through_wide_lens(facade(4, parallax)), facade(4, 0));
  }
}

TEST_F(Lookalikes, ASqueezeMakesNoCopyOfASlipWithOtherEntries) {
  const cv::Mat other = slip(3);
  slip(4).rowRange(0, 450).copyTo(other.rowRange(0, 450));
  expect_two_either_way(squeezed(slip(3), 0.6), other);
}

TEST_F(Lookalikes, ALabelOnAPhotographLeavesItACopy) {
  cv::Mat labelled = photograph_.clone();
  labelled({40, 40, 220, 120}) = 255;
  write(labelled, {55, 125}, "SALE", 2.4);
  EXPECT_TRUE(compare_features(features(labelled), features(photograph_)).is_copy());
}

// The page is itself a picture, so only the outline that both have tells this from a label on a photograph.
TEST_F(Lookalikes, TwoPhotographsAtOnePlaceInAPictureAreTwoButEachLeavesItACopy) {
  const auto showing = [&](uint32_t seed) {
    cv::Mat page = photograph_.clone();
    const cv::Rect place(60, 50, 230, 160);
    grey_of(discs(seed))(place).copyTo(page(place));
    return features(page);
  };
  const vision::Features plain = features(photograph_);
  vision::Features one = showing(2);
  const vision::Features other = showing(3);
  EXPECT_FALSE(compare_features(one, other).is_copy());
  EXPECT_TRUE(compare_features(one, plain).is_copy());
  EXPECT_TRUE(compare_features(plain, other).is_copy());
  one.insets.clear();
  EXPECT_TRUE(compare_features(one, other).is_copy());
}

}  // namespace
}  // namespace mosaic::extractor
