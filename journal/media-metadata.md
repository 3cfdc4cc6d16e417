# Removing metadata from photos and videos

## Problem

HEIF files were cleaned by searching for the parsed Exif block and for `<x:xmpmeta`. That missed Exif items over
128 KiB, XMP without that wrapper and the video of a motion photo. Videos were not cleaned at all.

## Options

| Option | Outcome |
|---|---|
| More search patterns | Rejected. An unknown layout passes unnoticed. |
| Remuxing | Rejected. It rewrites every offset, and the code must also run in a browser. |
| Cleaning while the upload streams | Rejected. Cameras write the index last, so the samples of a GPS track have passed by then. |
| Storing the upload, listing ranges from its structure, and copying it with those overwritten | Chosen. No offset moves. It needs twice the file's space for a moment. |
| Keeping only the referenced bytes of `mdat` | Chosen for still images. In a video, a misread sample table would destroy the sound. |

## Check

Files from ffmpeg, libheif and libavif were given a location and uploaded: MP4 (plain, fragmented, with GPS subtitles),
MOV, 3GP, M4A, Matroska, WebM, GIF, JPEG, PNG, WebP, HEIC and AVIF. In all 18, exiftool then found no location, and the
decoded output was identical. The same held for six photos with GPS data from the test images of `bigcat88/pillow_heif`.
One of that project's files was refused for an unknown item type. No video from a real camera was tried.
