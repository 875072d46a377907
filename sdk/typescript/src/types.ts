// Generated from openapi.yaml by sdk/typescript/generate.js. DO NOT EDIT.

export type paths = Record<string, never>;
export type webhooks = Record<string, never>;
export interface components {
    schemas: {
        /**
         * Area
         * @description A polygon or a circle. Altitudes are metres above the WGS84 ellipsoid, unless `above` says otherwise. Both ranges are half-open,
         *     and a bound that is left out is no bound.
         */
        Area: {
            polygon?: components["schemas"]["Polygon"];
            circle?: components["schemas"]["Circle"];
            /** Format: double */
            floor_m?: number;
            /** Format: double */
            ceiling_m?: number;
            start?: components["schemas"]["Time"];
            end?: components["schemas"]["Time"];
            above?: components["schemas"]["Above"];
            geoid_m?: components["schemas"]["Geoid"];
            takeoff_elevation_m?: components["schemas"]["TakeoffElevation"];
            ground_elevation_m?: components["schemas"]["GroundElevation"];
            ground_m?: components["schemas"]["Ground"];
        } & ({
            polygon: components["schemas"]["Polygon"];
        } | {
            circle: components["schemas"]["Circle"];
        });
        /** Change */
        Change: {
            /** @enum {string} */
            change: "put" | "removed";
            reservation: components["schemas"]["Reservation"];
            subscriptions: string[];
        };
        /** Conformance */
        Conformance: {
            conforming: boolean;
            deviation?: components["schemas"]["Deviation"];
            /** @description Why the report has left the drone's earlier place blocked. */
            doubt?: string;
            /** @description The flight's, after a report with give_back, which may change it. */
            token?: string;
            state: components["schemas"]["State"];
            custodian: string;
        };
        /** Declaration */
        Declaration: {
            /** @enum {string} */
            state: "nonconforming" | "contingent" | "activated";
            volumes?: components["schemas"]["Volume"][];
        };
        /** Flight */
        Flight: {
            assurance: components["schemas"]["Assurance"];
            id: string;
            state: components["schemas"]["State"];
            /** Format: uuid */
            reservation: string;
            token: string;
            priority: number;
            volumes: components["schemas"]["Volumes"];
            /**
             * Format: double
             * @description How much later than asked the volumes are.
             */
            delay_s: number;
            /** @description The plan that was granted: 0 for the main one, 1 for the next, and so on. */
            alternative: number;
            choice?: components["schemas"]["Choice"];
            arrivals?: components["schemas"]["Arrivals"];
            detour?: components["schemas"]["Detour"];
            way_out?: components["schemas"]["WayOut"];
            /** @description This node cannot tell whether there is a way out, so ask another. */
            way_out_unknown?: boolean;
            leaving?: components["schemas"]["Leaving"];
            legs: {
                region: string;
                start: components["schemas"]["Time"];
                end: components["schemas"]["Time"];
            }[];
            custodian: string;
            /** @description A shift has moved it, and it has yet to take off. Its activation must name its token. */
            shifted?: boolean;
            /** @description The provider that should have taken custody and has not. */
            handoff_overdue?: string;
            outranks: string[];
            flags: components["schemas"]["Flags"];
            details?: {
                [key: string]: unknown;
            };
            /** @description The provider has lost the flight's details. Send them again in a change. */
            details_missing?: boolean;
            /** @description It closed between a backup and the loss of the provider's book. Its plan and details are as of that backup, and unless its timeline shows how it closed, its state is a guess. */
            unrecorded?: boolean;
            /** @description Signs reports at any provider. Whoever is shown it can move or land the drone. */
            pass?: string;
            /** @description Ends the flight at any provider. Reveal it only for that. */
            end_secret?: string;
        };
        /** FlightNews */
        FlightNews: {
            /** @description The flight's own. */
            provider?: string;
            id: string;
            /** Format: uuid */
            reservation: string;
            state: components["schemas"]["State"];
            token: string;
            custodian: string;
            /** @description A shift has moved it, and it has yet to take off. Its activation must name its token. */
            shifted?: boolean;
            handoff_overdue?: string;
            flags: components["schemas"]["Flags"];
            /** @description How many flags a webhook's message has left out. A read of the flight lists them all. */
            more_flags?: number;
        };
        /**
         * Mission
         * @description The route that a flight has been granted, with its choice of heights, its detour and its departure. Filing `route` gives a plan inside
         *     the granted one. For `plan` and `waypoints` it has that file, and the margins that are left. `fence` holds all of the flight's volumes.
         */
        Mission: {
            id: string;
            state: components["schemas"]["State"];
            token: string;
            flags: components["schemas"]["Flags"];
            assurance: components["schemas"]["Assurance"];
            depart: components["schemas"]["Time"];
            arrivals: components["schemas"]["Arrivals"];
            route: components["schemas"]["Route"];
            fence: components["schemas"]["Volume"];
            file_name?: string;
            file?: string;
            /**
             * Format: byte
             * @description In place of `file`, for one that is not UTF-8.
             */
            file_base64?: string;
        };
        /**
         * Notice
         * @description A Change, in a stream that has asked for notices.
         */
        Notice: {
            /** @enum {string} */
            change: "put" | "removed";
            reservation: components["schemas"]["NoticedReservation"];
            subscriptions: string[];
        };
        /** Obstacles */
        Obstacles: {
            error?: components["schemas"]["Problem"];
            conflicts: components["schemas"]["Reservations"];
            missed: components["schemas"]["Reservations"];
            /** @description Which volume of the plan meets which of this page's conflicts, and when. */
            meetings?: {
                volume: number;
                /** Format: uuid */
                reservation: string;
                start: components["schemas"]["Time"];
                end: components["schemas"]["Time"];
            }[];
            /**
             * Format: uuid
             * @description The id that the plan has or would have, by which a restriction can admit it. A dry run has it with `flight`.
             */
            reservation?: string;
            /** @description Regions whose terms or pads refuse the plan. */
            closed_regions?: string[];
            /** @description Up to 64 pads that the plan enters, or else whose ways it would block. */
            closed_pads?: string[];
            /**
             * Format: double
             * @description The least delay that would clear the plan, if one was found.
             */
            earliest_delay_s?: number;
            /**
             * Format: double
             * @description How much higher the main route could cruise to be clear with no delay, if that was found. Plain volumes get none.
             */
            clear_higher_m?: number;
            /**
             * Format: double
             * @description The same, lower. The ground is not looked at.
             */
            clear_lower_m?: number;
            detour?: components["schemas"]["Detour"];
            /** @description The plan that a dry run would be granted. */
            alternative?: number;
            choice?: components["schemas"]["Choice"];
            flags?: components["schemas"]["Flags"];
            next?: string;
        };
        /**
         * PassReport
         * @description A position of any provider's flight.
         */
        PassReport: {
            /** Format: uuid */
            reservation: string;
            pass: string;
            point: components["schemas"]["Point"];
            /** Format: double */
            altitude_m: number;
            time: components["schemas"]["Time"];
            /**
             * @description Say `ground` only if the autopilot does, and `parked` if the drone is also disarmed. The default is `airborne`.
             * @enum {string}
             */
            status?: "airborne" | "ground" | "parked";
            /** @description A number that the sender picks for one device. Only a later report with the same source frees a place. Rivals see it. The default is 0. */
            source?: number;
            above?: components["schemas"]["Above"];
            geoid_m?: components["schemas"]["Geoid"];
            takeoff_elevation_m?: components["schemas"]["TakeoffElevation"];
            ground_elevation_m?: components["schemas"]["GroundElevation"];
            ground_m?: components["schemas"]["Ground"];
            /**
             * Format: double
             * @description Speed over the ground.
             */
            speed_m_s?: number;
            /**
             * Format: double
             * @description Clockwise from true north.
             */
            track_deg?: number;
            /**
             * Format: double
             * @description How far the drone may be from `point`. Over 15 m, the drone keeps all the sky within that.
             */
            accuracy_m?: number;
            /** @description In a report to the flight's home, frees the volumes that are behind the drone. */
            give_back?: boolean;
            /**
             * Format: double
             * @description With give_back, the volumes ahead allow the drone to be only this early or late from here on.
             */
            time_margin_s?: number;
        };
        /** Plan */
        Plan: {
            volumes?: components["schemas"]["Volumes"];
            route?: components["schemas"]["Route"];
            /**
             * @description More plans, the most wanted first. Of all the plans, the one that clears with the least delay is
             *     granted, and the earlier on a tie. Each further cruising height of a route counts as one.
             */
            alternatives?: ({
                volumes?: components["schemas"]["Volumes"];
                route?: components["schemas"]["Route"];
            } & ({
                volumes: components["schemas"]["Volumes"];
            } | {
                route: components["schemas"]["Route"];
            }))[];
            priority?: number;
            /** @description If given, the only reservations that the filing may be cleared over. It cannot go with a delay or alternatives. A dry run ignores it. */
            may_outrank?: string[];
            /** @description Up to 64 KiB, nested up to 32 deep. It never leaves the provider. A change that leaves it out keeps the flight's, and `{}` erases them. */
            details?: {
                [key: string]: unknown;
            };
            /**
             * Format: double
             * @description Grant the earliest clear departure within this many seconds.
             */
            delay_up_to_s?: number;
            detour?: components["schemas"]["DetourRequest"];
            /** @description Those of the way out whose volumes these are. */
            directions?: string;
            /** @description The same as the parameter. */
            page?: string;
        } & ({
            volumes: components["schemas"]["Volumes"];
        } | {
            route: components["schemas"]["Route"];
        });
        /**
         * Position
         * @description Where a drone was, and when.
         */
        Position: {
            point: components["schemas"]["Point"];
            /** Format: double */
            altitude_m: number;
            time: components["schemas"]["Time"];
            /**
             * @description Say `ground` only if the autopilot does, and `parked` if the drone is also disarmed. The default is `airborne`.
             * @enum {string}
             */
            status?: "airborne" | "ground" | "parked";
            /** @description A number that the sender picks for one device. Only a later report with the same source frees a place. Rivals see it. The default is 0. */
            source?: number;
            above?: components["schemas"]["Above"];
            geoid_m?: components["schemas"]["Geoid"];
            takeoff_elevation_m?: components["schemas"]["TakeoffElevation"];
            ground_elevation_m?: components["schemas"]["GroundElevation"];
            ground_m?: components["schemas"]["Ground"];
            /**
             * Format: double
             * @description Speed over the ground.
             */
            speed_m_s?: number;
            /**
             * Format: double
             * @description Clockwise from true north.
             */
            track_deg?: number;
            /**
             * Format: double
             * @description How far the drone may be from `point`. Over 15 m, the drone keeps all the sky within that.
             */
            accuracy_m?: number;
            /** @description In a report to the flight's home, frees the volumes that are behind the drone. */
            give_back?: boolean;
            /**
             * Format: double
             * @description With give_back, the volumes ahead allow the drone to be only this early or late from here on.
             */
            time_margin_s?: number;
        };
        /** QueryResult */
        QueryResult: {
            /** @description Send it as `Last-Event-ID` to follow on from this answer. */
            cursor: string;
            reservations: components["schemas"]["Reservations"];
            next?: string;
        };
        /**
         * Report
         * @description A position of one of the caller's flights.
         */
        Report: {
            flight: string;
            point: components["schemas"]["Point"];
            /** Format: double */
            altitude_m: number;
            time: components["schemas"]["Time"];
            /**
             * @description Say `ground` only if the autopilot does, and `parked` if the drone is also disarmed. The default is `airborne`.
             * @enum {string}
             */
            status?: "airborne" | "ground" | "parked";
            /** @description A number that the sender picks for one device. Only a later report with the same source frees a place. Rivals see it. The default is 0. */
            source?: number;
            above?: components["schemas"]["Above"];
            geoid_m?: components["schemas"]["Geoid"];
            takeoff_elevation_m?: components["schemas"]["TakeoffElevation"];
            ground_elevation_m?: components["schemas"]["GroundElevation"];
            ground_m?: components["schemas"]["Ground"];
            /**
             * Format: double
             * @description Speed over the ground.
             */
            speed_m_s?: number;
            /**
             * Format: double
             * @description Clockwise from true north.
             */
            track_deg?: number;
            /**
             * Format: double
             * @description How far the drone may be from `point`. Over 15 m, the drone keeps all the sky within that.
             */
            accuracy_m?: number;
            /** @description In a report to the flight's home, frees the volumes that are behind the drone. */
            give_back?: boolean;
            /**
             * Format: double
             * @description With give_back, the volumes ahead allow the drone to be only this early or late from here on.
             */
            time_margin_s?: number;
        };
        /** ReportResult */
        ReportResult: {
            /** @description What the report would have got alone. With 200 there is `conformance`, and otherwise `error`. */
            status: number;
            conformance?: components["schemas"]["Conformance"];
            error?: components["schemas"]["Problem"];
        };
        /** OutrankingList */
        OutrankingList: {
            outrankings: components["schemas"]["Outranking"][];
        };
        /** PadList */
        PadList: {
            pads: components["schemas"]["Pad"][];
            /** @description This provider's pads whose last registration or removal the pool has undone. Write each again. */
            undone?: string[];
        };
        /**
         * PadRequest
         * @description A cylinder of up to 50 m in radius and 60 m in height, in the provider's region. Every provider sees it.
         */
        PadRequest: {
            circle: components["schemas"]["Circle"];
            /** Format: double */
            floor_m: number;
            /** Format: double */
            ceiling_m: number;
            /** @description The other providers that may use it. */
            guests?: string[];
            /** @description Unless it is 0, it keeps out those of the provider's own operators whose `pad_groups` lack it. */
            group?: number;
            above?: components["schemas"]["Above"];
            geoid_m?: components["schemas"]["Geoid"];
            takeoff_elevation_m?: components["schemas"]["TakeoffElevation"];
            ground_elevation_m?: components["schemas"]["GroundElevation"];
            ground_m?: components["schemas"]["Ground"];
        };
        /** GroundStop */
        GroundStop: {
            id: string;
            area?: components["schemas"]["Area"];
            start?: components["schemas"]["Time"];
            end: components["schemas"]["Time"];
            reason?: string;
        };
        /** GroundStopList */
        GroundStopList: {
            ground_stops: components["schemas"]["GroundStop"][];
        };
        /**
         * GroundStopRequest
         * @description It holds each flight with no priority that has a volume in `area`, or anywhere, from `start` until `end`.
         */
        GroundStopRequest: {
            area?: components["schemas"]["Area"];
            start?: components["schemas"]["Time"];
            end: components["schemas"]["Time"];
            reason?: string;
        };
        /** Shift */
        Shift: {
            id: string;
            assurance?: components["schemas"]["Assurance"];
            dry_run?: boolean;
            /** @description Given by a dry run, for the request. */
            preview?: string;
            /** @description An earlier request with this id did all of this, and nothing has moved since. */
            repeated?: boolean;
            done: components["schemas"]["ShiftedFlight"][];
            kept: components["schemas"]["KeptFlight"][];
            /** @description The reservations of flights in the area and period whose names the book has lost. They may be yours, and were left alone. */
            unnamed?: string[];
        };
        /**
         * ShiftRequest
         * @description The set is the live flights that meet all that is given of `flights`, `area`, `start` and `end`. Give at least one, and either `by_s` or `cancel`.
         */
        ShiftRequest: {
            /** @description For the provider's credential: whose flights, or * for all. */
            operator?: string;
            flights?: string[];
            area?: components["schemas"]["Area"];
            start?: components["schemas"]["Time"];
            end?: components["schemas"]["Time"];
            /**
             * Format: double
             * @description A negative number brings the flights forward.
             */
            by_s?: number;
            cancel?: boolean;
            /**
             * Format: double
             * @description A flight that is blocked takes the first clear slot up to this much later still.
             */
            delay_up_to_s?: number;
            /** @description A flight that is blocked is cancelled. */
            cancel_blocked?: boolean;
            /** @description That of a dry run of the same request. The shift then touches only the versions that it showed, and cancels or delays further only those that it showed as blocked. */
            preview?: string;
        };
        /** WebhookList */
        WebhookList: {
            webhooks: components["schemas"]["Webhook"][];
        };
        /** WebhookMessage */
        WebhookMessage: {
            /** @enum {string} */
            type: "flights.changed";
            /**
             * Format: date-time
             * @description When the flights were read.
             */
            timestamp: string;
            data: components["schemas"]["WebhookData"];
        };
        /** WebhookRequest */
        WebhookRequest: {
            /** @description It is https, unless on loopback, and at a host that the provider allows. */
            url: string;
        };
        /** Polygon */
        Polygon: components["schemas"]["Point"][];
        /** Circle */
        Circle: {
            center: components["schemas"]["Point"];
            /** Format: double */
            radius_m: number;
        };
        /**
         * Time
         * Format: date-time
         * @description Kept to the microsecond.
         */
        Time: string;
        /**
         * Above
         * @description What heights are measured from. The default is the WGS84 ellipsoid.
         * @enum {string}
         */
        Above: "ellipsoid" | "sea_level" | "takeoff" | "ground";
        /**
         * Geoid
         * Format: double
         * @description The height of sea level above the ellipsoid there. It replaces the built-in EGM96.
         */
        Geoid: number;
        /**
         * TakeoffElevation
         * Format: double
         * @description The height of the take-off above sea level.
         */
        TakeoffElevation: number;
        /**
         * GroundElevation
         * @description The lowest and highest ground, above sea level. It replaces the provider's tiles.
         */
        GroundElevation: number[];
        /**
         * Ground
         * @description The lowest and highest ground, above the ellipsoid. It replaces the provider's tiles.
         */
        Ground: number[];
        /** Reservation */
        Reservation: {
            /** Format: uuid */
            id: string;
            /** @enum {string} */
            kind: "reservation" | "restriction" | "hazard";
            provider: string;
            priority: number;
            state: components["schemas"]["State"];
            token: string;
            custodian: string;
            /**
             * Format: uuid
             * @description On a hazard, the flight that it is about.
             */
            reservation?: string;
            volumes: components["schemas"]["Volumes"];
            assurance?: components["schemas"]["Assurance"];
            /** @description In the list and stream of custody: the pool has undone the custodian's last declaration, so make it again. On a restriction or raw reservation that is read at its provider: the same of its last write. */
            undone?: boolean;
            /** @description The authority of the charter that published a restriction. */
            authority?: string;
            /** @description A restriction's. */
            reason?: string;
            /** @description The geozone that a restriction was imported from. */
            zone?: string;
            /** @description A restriction lasts until it is lifted. Its last volumes end at 9999-01-01T00:00:00Z. */
            permanent?: boolean;
            admits?: components["schemas"]["Admits"];
        };
        /**
         * Deviation
         * @description How a position that is not conforming misses the volume that its drone could get into soonest. An amount that is left out was right.
         */
        Deviation: {
            /** @description One or more of `place`, `height` and `time`. */
            wrong: string[];
            /** @description It counts from 0, in the plan as it was when the report came. */
            volume: number;
            /** Format: double */
            outside_m?: number;
            /** Format: double */
            above_m?: number;
            /** Format: double */
            below_m?: number;
            /** Format: double */
            early_s?: number;
            /** Format: double */
            late_s?: number;
        };
        /**
         * State
         * @enum {string}
         */
        State: "accepted" | "activated" | "nonconforming" | "contingent" | "ended" | "cancelled";
        /** Volume */
        Volume: components["schemas"]["Area"] & {
            /** Format: double */
            floor_m: number;
            /** Format: double */
            ceiling_m: number;
            start: components["schemas"]["Time"];
            end: components["schemas"]["Time"];
        };
        /**
         * Assurance
         * @description No one provider can undo what is `certified`. It is `majority` while too few providers have voted for that.
         *     A reservation has it when it is the whole answer, and not in lists or events.
         * @enum {string}
         */
        Assurance: "certified" | "majority";
        /** Volumes */
        Volumes: components["schemas"]["Volume"][];
        /**
         * Choice
         * @description Which of a request's routes and heights was granted. It is left out for volumes, and for a detour.
         */
        Choice: {
            /** @description 0 for the main one, 1 for the first of `alternatives`, and so on. */
            route: number;
            pad: components["schemas"]["Point"];
            /**
             * Format: uuid
             * @description The registered pad in which the route begins.
             */
            registered_pad?: string;
            /** @description It counts that route's `cruise_heights_m` from 0. */
            layer: number;
            cruise_heights_m?: number[];
        };
        /**
         * Arrivals
         * @description When a flight that was given as a route reaches each waypoint. The earliest and latest include its margins.
         */
        Arrivals: {
            /** @description Its place in the route, such as "waypoint 2" or "line 5". These count from 1. */
            name: string;
            point: components["schemas"]["Point"];
            expected?: components["schemas"]["Time"];
            earliest: components["schemas"]["Time"];
            latest: components["schemas"]["Time"];
        }[];
        /**
         * Detour
         * @description A way round. In a flight it is what was granted, so the aircraft must fly it in place of the route that was sent.
         */
        Detour: {
            route: components["schemas"]["Route"];
            /**
             * Format: double
             * @description How much longer it is over the ground.
             */
            extra_m: number;
            /**
             * Format: double
             * @description How much later than the route's `depart` it is clear.
             */
            delay_s: number;
            /** @description Every place at which it differs from the route that was sent. */
            changes: components["schemas"]["DetourChange"][];
        };
        /**
         * WayOut
         * @description How a drone leaves a restriction or a hazard that has come over it, or lands. A read of the flight offers it,
         *     and a change of the flight to its `volumes`, with its `directions`, takes it.
         */
        WayOut: {
            /** @enum {string} */
            kind: "exit" | "landing";
            /** @description [lng, lat, altitude above the ellipsoid]. The first is where the drone last reported, and it must fly back there. */
            waypoints: number[][];
            /**
             * Format: double
             * @description How long an exit hovers at its last waypoint. A landing comes straight down there.
             */
            hover_s: number;
            /**
             * Format: double
             * @description The route's, or 0 if the flight has given none.
             */
            speed_m_s: number;
            /** Format: double */
            distance_m: number;
            /** Format: double */
            margin_m?: number;
            /** Format: double */
            vertical_margin_m?: number;
            until?: components["schemas"]["Time"];
            /** @description What of the granted flight it does not keep. */
            breaks?: ("fence" | "margins" | "descent" | "closure")[];
            taken?: boolean;
            volumes: components["schemas"]["Volumes"];
            /** @description Opaque. An offer has it from pool version 7. */
            directions?: string;
        };
        /**
         * Leaving
         * @description The way out that a flight has taken. It has no `volumes` or `directions`.
         */
        Leaving: {
            /** @enum {string} */
            kind: "exit" | "landing";
            /** @description [lng, lat, altitude above the ellipsoid]. The first is where the drone last reported, and it must fly back there. */
            waypoints: number[][];
            /**
             * Format: double
             * @description How long an exit hovers at its last waypoint. A landing comes straight down there.
             */
            hover_s: number;
            /**
             * Format: double
             * @description The route's, or 0 if the flight has given none.
             */
            speed_m_s: number;
            /** Format: double */
            distance_m: number;
            /** Format: double */
            margin_m: number;
            /** Format: double */
            vertical_margin_m: number;
            until: components["schemas"]["Time"];
            /** @description What of the granted flight it does not keep. */
            breaks?: ("fence" | "margins" | "descent" | "closure")[];
            taken?: boolean;
            volumes?: components["schemas"]["Volumes"];
            /** @description Opaque. An offer has it from pool version 7. */
            directions?: string;
        };
        /**
         * Flags
         * @description What now conflicts with the flight. `undone` names its own reservation, and says that the pool has undone a `majority` answer about it.
         */
        Flags: components["schemas"]["Flag"][];
        /**
         * Route
         * @description Waypoints or a file. Whatever the route needs and lacks is named in a 400, and never guessed.
         */
        Route: {
            /** @description [lng, lat] or [lng, lat, altitude]. */
            waypoints?: number[][];
            /** @description The text of a .plan, .waypoints, KML, GPX, GeoJSON, DJI WPML or Litchi CSV file. */
            file?: string;
            /**
             * Format: byte
             * @description Any such file as it was saved, or a KMZ.
             */
            file_base64?: string;
            /** @description Waypoints that are put into a file's path, in order. A detour of a file has them. */
            via?: components["schemas"]["Via"][];
            /** @description Which of a file's lines to fly: its name, or its number from 1. */
            line?: string;
            /**
             * @description By default the file's, or else any. A timetable is a line that is flown with no halt at a corner.
             * @enum {string}
             */
            aircraft?: "copter" | "aeroplane" | "vtol" | "timetable";
            /**
             * @description By default the file's, or else either. A line that names one is reserved as the mission that it is given back as.
             * @enum {string}
             */
            autopilot?: "ardupilot" | "px4";
            /**
             * @description What follows a mission that ends in the air.
             * @enum {string}
             */
            finish?: "hover" | "return" | "land" | "first_waypoint" | "reverse";
            /** @description Adds to a line a climb from the ground beneath its first point. A line that starts high above the take-off or the ground must say. */
            takes_off?: boolean;
            /** @description Adds to a line a descent to the ground beneath its last point. A line that ends high above the take-off or the ground must say. */
            lands?: boolean;
            /** @description The waypoints of a line at which the aircraft hovers. */
            stops?: {
                /** @description Its position in the line, from 0. */
                waypoint: number;
                /**
                 * Format: double
                 * @description How long the whole stop lasts.
                 */
                hover_s: number;
                /**
                 * Format: double
                 * @description The lowest that the parcel or the aircraft goes meanwhile.
                 */
                lower_to_m?: number;
            }[];
            /** @description Choices of height for waypoints that have none, the most wanted first. A choice is one height, and optionally another for after each stop. */
            cruise_heights_m?: number[][];
            above?: components["schemas"]["Above"];
            takeoff_elevation_m?: components["schemas"]["TakeoffElevation"];
            ground_elevation_m?: components["schemas"]["GroundElevation"];
            /**
             * Format: double
             * @description A VTOL's speed along the legs that it flies as a copter.
             */
            hover_speed_m_s?: number;
            /**
             * Format: double
             * @description Replaces margin_m while the aircraft rises from a pad, or comes down on one.
             */
            pad_margin_m?: number;
            depart?: components["schemas"]["Time"];
            /**
             * Format: double
             * @description Over the ground, until the file commands another.
             */
            speed_m_s?: number;
            /** Format: double */
            climb_m_s?: number;
            /**
             * Format: double
             * @description Without it, any rate between the climb's and 1.5 is reserved.
             */
            descent_m_s?: number;
            /**
             * Format: double
             * @description The longest that a flight lasts which loops, hovers or circles with no end.
             */
            duration_s?: number;
            /** Format: double */
            margin_m?: number;
            /** Format: double */
            vertical_margin_m?: number;
            /** Format: double */
            time_margin_s?: number;
            /**
             * Format: double
             * @description The share by which any speed may be higher or lower.
             */
            speed_tolerance?: number;
            /**
             * Format: double
             * @description About how many seconds of flight one volume covers. By default volumes are short near pads and in climbs.
             */
            slice_s?: number;
            /**
             * Format: double
             * @description For waypoints that have none.
             */
            altitude_m?: number;
            geoid_m?: components["schemas"]["Geoid"];
            home?: components["schemas"]["Point"];
            /**
             * Format: double
             * @description The height of the take-off above the ellipsoid.
             */
            home_altitude_m?: number;
            ground_m?: components["schemas"]["Ground"];
            /** @description The lowest and highest ground at a mission's landings, above sea level. */
            landing_elevation_m?: number[];
            /**
             * Format: double
             * @description The height above home of a return to launch.
             */
            return_altitude_m?: number;
            /** Format: double */
            loiter_radius_m?: number;
        };
        /** NoticedReservation */
        NoticedReservation: {
            /** Format: uuid */
            id: string;
            token: string;
            state: components["schemas"]["State"];
        };
        /** Problem */
        Problem: {
            code: string;
            message: string;
            /** @example volumes[3].polygon */
            field?: string;
            /** @description With `passes_pending`: it falls while this node replaces passes. */
            passes_left?: number;
            /** @description With a position report's 401 or 410: the report keeps others out of the drone's place all the same. */
            place_held?: boolean;
        };
        /** Reservations */
        Reservations: components["schemas"]["Reservation"][];
        /**
         * Point
         * @description [lng, lat] in degrees.
         */
        Point: number[];
        /**
         * DetourRequest
         * @description Asks for a way round for the main route, should no plan be clear within `delay_up_to_s`.
         */
        DetourRequest: {
            /**
             * Format: double
             * @description How much longer than the route the detour may be, over the ground.
             */
            extra_m: number;
            /** @description The lowest and the highest at which it may cruise, measured as the route's own heights. By default it flies at the greatest height of the part that it replaces. */
            heights_m?: number[];
            /** @description Areas that no volume of the detour may touch, at any height. Each has a polygon or a circle. */
            avoid?: components["schemas"]["Outline"][];
            /** @description Lets a filing be granted the detour. Otherwise its refusal only offers it. It needs pool version 6. */
            take?: boolean;
        };
        /** Outranking */
        Outranking: {
            /** @description The provider whose plans did it. */
            by: string;
            /** @description The provider that was outranked. */
            of: string;
            /** @description Filings and changes that outranked something new. */
            plans: number;
            /** @description The reservations that they outranked. */
            flights: number;
            /** @description The pads that they entered or hemmed in. */
            pads: number;
            /**
             * Format: uuid
             * @description The reservation that did it last.
             */
            latest: string;
            latest_time: components["schemas"]["Time"];
        };
        /**
         * Pad
         * @description Others' plans of priority 0 stay out of it. Its heights are above the ellipsoid.
         */
        Pad: {
            /** Format: uuid */
            id: string;
            provider: string;
            circle: components["schemas"]["Circle"];
            /** Format: double */
            floor_m: number;
            /** Format: double */
            ceiling_m: number;
            /** @description The other providers that may use it. */
            guests?: string[];
            /** @description Unless it is 0, it keeps out those of the provider's own operators whose `pad_groups` lack it. */
            group?: number;
            assurance?: components["schemas"]["Assurance"];
        };
        /**
         * ShiftedFlight
         * @description A flight that was moved or cancelled.
         */
        ShiftedFlight: {
            operator?: string;
            id: string;
            /** Format: uuid */
            reservation: string;
            /** @description The token that it had. */
            replaced: string;
            token: string;
            cancelled?: boolean;
            start: components["schemas"]["Time"];
            /**
             * Format: double
             * @description How far this shift has moved it.
             */
            moved_s: number;
            /**
             * Format: double
             * @description How much later its plan is than its own request asked.
             */
            delay_s: number;
            outranks?: string[];
        };
        /**
         * KeptFlight
         * @description A flight that the shift left as it was.
         */
        KeptFlight: {
            operator?: string;
            id: string;
            error: components["schemas"]["Problem"];
            /** Format: uuid */
            blocked_by?: string;
            /** @description The id of what blocks it, if that is a flight of the same operator. */
            behind?: string;
            /** @description In a dry run: the shift would look for a slot within `delay_up_to_s` for it. */
            may_move?: boolean;
        };
        /** Webhook */
        Webhook: {
            id: string;
            url: string;
            /** @description It verifies the messages. Only a PUT gives it. */
            secret?: string;
            /** @description Why nothing is being sent. */
            stopped?: string;
            /**
             * Format: date-time
             * @description When it lapses unless it is put again. Only one that a login has put does so.
             */
            expires?: string;
            /** @description How many flights are known to wait for the receiver. */
            backlog: number;
            /** Format: date-time */
            last_delivered?: string;
            last_failure?: components["schemas"]["WebhookFailure"];
        };
        /** WebhookData */
        WebhookData: {
            webhook: string;
            /**
             * Format: int64
             * @description Ignore a message unless this is above that of the last that you took.
             */
            sequence: number;
            /** @description Flights may have passed through states or flags that will not be sent. */
            gap: boolean;
            flights: components["schemas"]["FlightNews"][];
        };
        /**
         * Admits
         * @description The reservations that a restriction neither blocks nor flags.
         */
        Admits: string[];
        /** DetourChange */
        DetourChange: {
            /** @description The first of the route's waypoints and commands that comes after the change or is removed by it, counted from 0. */
            before: number;
            /** @description How many plain waypoints are left out. */
            replaces?: number;
            /** @description Those waypoints, as they were sent. */
            removed: number[][];
            /** @description The new waypoints, as [lng, lat, height]. */
            waypoints: number[][];
            /** @description What a mission's new heights are measured from. */
            above?: string;
        };
        /** Flag */
        Flag: {
            /** @enum {string} */
            reason: "outranked" | "restriction" | "hazard" | "undone";
            /** Format: uuid */
            reservation: string;
        };
        /** Via */
        Via: {
            /** @description They are flown before this one of the waypoints and commands that are read from the file, counted from 0. */
            before: number;
            /** @description How many plain waypoints are left out from there on. */
            replaces?: number;
            /** @description [lng, lat, height]. */
            waypoints: number[][];
            /**
             * @description What a mission's new heights are measured from. By default they are measured as the waypoint before them is.
             * @enum {string}
             */
            above?: "sea_level" | "takeoff" | "ground";
        };
        /** Outline */
        Outline: {
            polygon?: components["schemas"]["Polygon"];
            circle?: components["schemas"]["Circle"];
        };
        /** WebhookFailure */
        WebhookFailure: {
            /** Format: date-time */
            time: string;
            reason: string;
        };
    };
    responses: never;
    parameters: never;
    requestBodies: never;
    headers: never;
    pathItems: never;
}
export type Area = components['schemas']['Area'];
export type Change = components['schemas']['Change'];
export type Conformance = components['schemas']['Conformance'];
export type Declaration = components['schemas']['Declaration'];
export type Flight = components['schemas']['Flight'];
export type FlightNews = components['schemas']['FlightNews'];
export type Mission = components['schemas']['Mission'];
export type Notice = components['schemas']['Notice'];
export type Obstacles = components['schemas']['Obstacles'];
export type PassReport = components['schemas']['PassReport'];
export type Plan = components['schemas']['Plan'];
export type Position = components['schemas']['Position'];
export type QueryResult = components['schemas']['QueryResult'];
export type Report = components['schemas']['Report'];
export type ReportResult = components['schemas']['ReportResult'];
export type OutrankingList = components['schemas']['OutrankingList'];
export type PadList = components['schemas']['PadList'];
export type PadRequest = components['schemas']['PadRequest'];
export type GroundStop = components['schemas']['GroundStop'];
export type GroundStopList = components['schemas']['GroundStopList'];
export type GroundStopRequest = components['schemas']['GroundStopRequest'];
export type Shift = components['schemas']['Shift'];
export type ShiftRequest = components['schemas']['ShiftRequest'];
export type WebhookList = components['schemas']['WebhookList'];
export type WebhookMessage = components['schemas']['WebhookMessage'];
export type WebhookRequest = components['schemas']['WebhookRequest'];
export type Polygon = components['schemas']['Polygon'];
export type Circle = components['schemas']['Circle'];
export type Time = components['schemas']['Time'];
export type Above = components['schemas']['Above'];
export type Geoid = components['schemas']['Geoid'];
export type TakeoffElevation = components['schemas']['TakeoffElevation'];
export type GroundElevation = components['schemas']['GroundElevation'];
export type Ground = components['schemas']['Ground'];
export type Reservation = components['schemas']['Reservation'];
export type Deviation = components['schemas']['Deviation'];
export type State = components['schemas']['State'];
export type Volume = components['schemas']['Volume'];
export type Assurance = components['schemas']['Assurance'];
export type Volumes = components['schemas']['Volumes'];
export type Choice = components['schemas']['Choice'];
export type Arrivals = components['schemas']['Arrivals'];
export type Detour = components['schemas']['Detour'];
export type WayOut = components['schemas']['WayOut'];
export type Leaving = components['schemas']['Leaving'];
export type Flags = components['schemas']['Flags'];
export type Route = components['schemas']['Route'];
export type NoticedReservation = components['schemas']['NoticedReservation'];
export type Problem = components['schemas']['Problem'];
export type Reservations = components['schemas']['Reservations'];
export type Point = components['schemas']['Point'];
export type DetourRequest = components['schemas']['DetourRequest'];
export type Outranking = components['schemas']['Outranking'];
export type Pad = components['schemas']['Pad'];
export type ShiftedFlight = components['schemas']['ShiftedFlight'];
export type KeptFlight = components['schemas']['KeptFlight'];
export type Webhook = components['schemas']['Webhook'];
export type WebhookData = components['schemas']['WebhookData'];
export type Admits = components['schemas']['Admits'];
export type DetourChange = components['schemas']['DetourChange'];
export type Flag = components['schemas']['Flag'];
export type Via = components['schemas']['Via'];
export type Outline = components['schemas']['Outline'];
export type WebhookFailure = components['schemas']['WebhookFailure'];
export type $defs = Record<string, never>;
export type operations = Record<string, never>;
