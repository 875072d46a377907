"""The base of the generated types."""

import pydantic


class BaseModel(pydantic.BaseModel):
    # An answer keeps a member that a later release adds. A request keeps a misspelt one, so the node refuses it.
    model_config = pydantic.ConfigDict(
        extra="allow",
        allow_inf_nan=False,
        alias_generator=lambda name: "pass" if name == "flight_pass" else name,  # The API's name is a keyword.
        populate_by_name=True,
    )
