#include "recorder/picture.h"

#include <pango/pangocairo.h>

#include <algorithm>
#include <cstdlib>

namespace tidemesh::recorder {
namespace {

constexpr uint8_t kBlack = 16, kWhite = 235, kDarkGrey = 32, kNoColour = 128;

// Calls `visit(plane, shift, row, length)` for each line of the box. Planes of colour are shifted by one.
void for_each_line(Box box, auto visit) {
  if (box.width <= 0) return;
  for (int plane = 0; plane < 3; ++plane) {
    const int shift = plane > 0;
    for (int row = 0; row < (box.height + shift) >> shift; ++row)
      visit(plane, shift, row, (box.width + shift) >> shift);
  }
}

uint8_t* pixel(const AVFrame& frame, int plane, int x, int y) {
  return frame.data[plane] + y * frame.linesize[plane] + x;
}

Box within(Box box, Box outer) {
  return {box.x, box.y, std::min(box.width, outer.width - box.x), std::min(box.height, outer.height - box.y)};
}

PangoLayout* lay_out(const std::string& text, int text_px) {
  PangoContext* context = pango_font_map_create_context(pango_cairo_font_map_get_default());
  PangoLayout* layout = pango_layout_new(context);
  PangoFontDescription* font = pango_font_description_from_string("Inter, Sans");
  pango_font_description_set_absolute_size(font, text_px * PANGO_SCALE);
  pango_layout_set_font_description(layout, font);
  pango_layout_set_text(layout, text.c_str(), -1);
  pango_font_description_free(font);
  g_object_unref(context);
  return layout;
}

}  // namespace

Picture::Picture(int width, int height) : frame_(av_frame_alloc()) {
  frame_->format = AV_PIX_FMT_YUV420P;
  frame_->width = width;
  frame_->height = height;
  if (av_frame_get_buffer(frame_.get(), 0) < 0) std::abort();
  fill(box(), kBlack);
}

bool Picture::has_letters_for(const std::string& text) {
  PangoLayout* layout = lay_out(text, 16);
  const int unknown = pango_layout_get_unknown_glyphs_count(layout);
  g_object_unref(layout);
  return unknown == 0;
}

Picture Picture::of_text(const std::string& text, int text_px, int max_width) {
  const int margin = text_px / 3;
  PangoLayout* layout = lay_out(text, text_px);
  pango_layout_set_auto_dir(layout, false);
  pango_layout_set_single_paragraph_mode(layout, true);
  pango_layout_set_width(layout, std::max(max_width - 2 * margin, 1) * PANGO_SCALE);
  pango_layout_set_ellipsize(layout, PANGO_ELLIPSIZE_END);
  int width = 0, height = 0;
  pango_layout_get_pixel_size(layout, &width, &height);

  Picture picture{(width + 2 * margin + 1) & ~1, (height + margin + 1) & ~1};
  const Box box = picture.box();
  cairo_surface_t* ink = cairo_image_surface_create(CAIRO_FORMAT_A8, box.width, box.height);
  cairo_t* pen = cairo_create(ink);
  cairo_move_to(pen, margin, margin / 2);
  pango_cairo_show_layout(pen, layout);
  cairo_surface_flush(ink);
  for (int y = 0; y < box.height; ++y) {
    const uint8_t* line = cairo_image_surface_get_data(ink) + y * cairo_image_surface_get_stride(ink);
    std::transform(line, line + box.width, pixel(picture.frame(), 0, 0, y),
                   [](uint8_t cover) { return kDarkGrey + cover * (kWhite - kDarkGrey) / 255; });
  }
  cairo_destroy(pen);
  cairo_surface_destroy(ink);
  g_object_unref(layout);
  return picture;
}

void Picture::fill(Box box, uint8_t grey) {
  for_each_line(within(box, this->box()), [&](int plane, int shift, int row, int length) {
    std::fill_n(pixel(*frame_, plane, box.x >> shift, (box.y >> shift) + row), length,
                plane == 0 ? grey : kNoColour);
  });
}

void Picture::paste(const Picture& other, Box part, int x, int y) {
  part = within(part, other.box());
  for_each_line(within({x, y, part.width, part.height}, box()),
                [&](int plane, int shift, int row, int length) {
                  std::copy_n(pixel(other.frame(), plane, part.x >> shift, (part.y >> shift) + row), length,
                              pixel(*frame_, plane, x >> shift, (y >> shift) + row));
                });
}

Picture Scaler::scale(const AVFrame& from, int width, int height) {
  Picture to{width, height};
  context_.reset(sws_getCachedContext(context_.release(), from.width, from.height,
                                      static_cast<AVPixelFormat>(from.format), width, height,
                                      AV_PIX_FMT_YUV420P, SWS_BILINEAR, nullptr, nullptr, nullptr));
  if (context_)
    sws_scale(context_.get(), from.data, from.linesize, 0, from.height, to.frame().data, to.frame().linesize);
  return to;
}

}  // namespace tidemesh::recorder
