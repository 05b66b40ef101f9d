"""The driver with a planted defect, which `fairlog check` must find: the SDK forgets its unanswered sends."""

import asyncio
from unittest import mock

import driver

from fairlog._call import Call

if __name__ == "__main__":
    with mock.patch.object(Call, "open_send_count", property(lambda _: 0, lambda *_: None), create=True):
        asyncio.run(driver.serve_requests())
