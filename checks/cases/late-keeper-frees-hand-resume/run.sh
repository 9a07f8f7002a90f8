#!/bin/bash
# A write of the first root lands after a resume by hand has begun, and retention removes the live folder.
LATE_KEEPER=yes exec bash "$(dirname "$0")/../retention-breaks-hand-resume/run.sh"
