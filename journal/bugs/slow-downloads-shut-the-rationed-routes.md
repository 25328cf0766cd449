# Six slow downloads shut explanations, history and evidence for everybody

Status: fixed

- **Found by** a model that tested real nodes. 24 of 24 requests from other addresses were refused.
- **Cause.** The cache refused every new answer while 16 MiB of old ones were being sent, to whomever.
- **Fix.** Downloads count by client, and each may hold an eighth of the room that is left. Beyond 16 MiB they go to files, up to 256 MiB. Small answers are never refused for room.
- **Cost.** A listener may use 256 MiB of disk, and 16 MiB more memory.
- **Tests.** `RenderCacheTest.OneClientsSlowDownloadsLeaveRoomForOthers`
